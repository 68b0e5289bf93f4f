"""Where each host's time goes during a benchmark on separate machines."""
