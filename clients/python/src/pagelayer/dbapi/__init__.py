"""`pagelayer.connect`: DuckDB's Python interface, on a gateway and a local DuckDB instance.

`connection` and `relation` are the interface. `router` decides where a statement runs, from what
`syntax` gets out of DuckDB's parser. `session` runs it on the gateway, and `local` in this process.
"""
