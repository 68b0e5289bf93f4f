"""The freight load beside one careless job."""
