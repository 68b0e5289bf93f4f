//! Identifiers, page geometry, checksums, configuration, clock and disk traits.
