//! Protocol definitions, transport, TLS and authentication.
