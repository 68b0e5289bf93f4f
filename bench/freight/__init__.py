"""The main job: dashboards refresh on fresh data while 120 skewed ingest jobs append."""
