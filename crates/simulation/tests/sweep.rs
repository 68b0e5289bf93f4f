//! A short sweep. `make simulate` runs 10,000 seeds.

use std::process::Command;

fn run_sweep(arguments: &[&str]) -> serde_json::Value {
    let output = Command::new(env!("CARGO_BIN_EXE_pagelayer-simulation"))
        .arg("sweep")
        .args(arguments)
        .output()
        .unwrap();
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(output.status.success(), "{stdout}");
    serde_json::from_str(&stdout).unwrap()
}

#[test]
fn the_first_seeds_keep_every_promise() {
    // Fork engines are rare, about one for every five seeds, so fewer seeds can miss that path.
    let totals = &run_sweep(&["--seeds=72"])["totals"];
    for name in [
        "faults",
        "writes",
        "fork_engines",
        "compactions",
        "tail_rewrites",
        "snapshot_reads",
    ] {
        assert!(totals[name].as_u64() > Some(0), "no {name} in {totals}");
    }
}

#[test]
fn a_seed_repeats_every_message() {
    let summary = run_sweep(&["--first-seed=24", "--seeds=4", "--check-determinism"]);
    assert!(summary["totals"]["messages"].as_u64() > Some(10_000));
}
