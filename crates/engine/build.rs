//! Links the library that scripts/fetch-libduckdb installs, and places it beside the binary.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    println!("cargo:rerun-if-env-changed=DUCKDB_LIB_DIR");
    if env::var_os("CARGO_FEATURE_BUNDLED").is_some() {
        return Ok(());
    }
    let library_directory = env::var_os("DUCKDB_LIB_DIR").map_or_else(
        || PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../.tools/libduckdb"),
        PathBuf::from,
    );
    let library = library_directory.join("libduckdb.so");
    println!("cargo:rerun-if-changed={}", library.display());
    if !library.exists() {
        // `cargo check` does not link, so this is not an error yet.
        println!(
            "cargo:warning=libduckdb.so is missing: run scripts/fetch-libduckdb, or enable the feature `bundled`"
        );
        return Ok(());
    }
    println!(
        "cargo:rustc-link-search=native={}",
        library_directory.display()
    );
    println!("cargo:rustc-link-arg=-Wl,-rpath,$ORIGIN");

    // OUT_DIR is <profile directory>/build/<package>/out.
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    let staged_library = output_directory.join("libduckdb.so.new");
    fs::copy(&library, &staged_library)?;
    // A rename does not disturb running processes.
    fs::rename(
        staged_library,
        output_directory.join("../../../libduckdb.so"),
    )
}
