//! Measures the engine's CPU time for the partial rows of a table's templates, by their own SQL and
//! by one shared scan. `python -m bench.panels.templates DIRECTORY` writes its input:
//! `cargo bench -p pagelayer-engine --bench shared_scan -- DIRECTORY [METHOD [ENGINE_BINARY]]`.

#[path = "../tests/engine/templates.rs"]
mod templates;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use pagelayer_analysis::TimeRange;
use pagelayer_engine_client::*;

use self::templates::*;

const ROW_GROUP_ROW_COUNT: u64 = 122_880;
/// About the time of a row group of the largest table.
const BUCKET_SHIFT: u32 = 26;
const REPEAT_COUNT: usize = 9;

fn read_cpu_nanoseconds(process: &EngineProcess) -> u64 {
    let directory = format!("/proc/{}/task", process.get_id().unwrap().as_raw_pid());
    let read_task = |task: std::fs::DirEntry| -> Option<u64> {
        let text = std::fs::read_to_string(task.path().join("schedstat")).ok()?;
        text.split(' ').next()?.parse().ok()
    };
    std::fs::read_dir(directory)
        .unwrap()
        .flatten()
        .filter_map(read_task)
        .sum()
}

/// The least CPU time of `run`. Other processes on the same cores only add to it.
async fn measure_nanoseconds(process: &EngineProcess, mut run: impl AsyncFnMut()) -> u64 {
    let mut durations = Vec::new();
    for _ in 0..REPEAT_COUNT {
        let start = read_cpu_nanoseconds(process);
        run().await;
        durations.push(read_cpu_nanoseconds(process) - start);
    }
    durations.into_iter().min().unwrap()
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(
        std::env::args()
            .skip(1)
            .filter(|text| !text.starts_with('-')),
    );
    let directory = PathBuf::from(arguments.first().ok_or("expected a DIRECTORY")?);
    let options = EngineOptions {
        engine_threads: Some(1),
        ..EngineOptions::default()
    };
    let binary = (arguments.get(2)).map_or(env!("CARGO_BIN_EXE_pagelayer-engine"), String::as_str);
    let launcher = ProcessLauncher::new(options).with_binary(binary.into());
    let process = open_engine(
        launcher,
        &directory.join("panels.duckdb"),
        &directory.join("spill"),
    )
    .await;
    let queries: Vec<(String, String)> =
        serde_json::from_slice(&std::fs::read(directory.join("queries.json"))?)?;
    let mut groups = BTreeMap::<_, Vec<Output>>::new();
    for (time_zone, sql) in queries {
        let connection = &mut connect_in_zone(&process, &time_zone).await;
        for scan in list_fact_scans(connection, &sql).await.unwrap_or_default() {
            let outputs = groups
                .entry((scan.tables[0].clone(), time_zone.clone()))
                .or_default();
            if outputs.iter().all(|output| output.query != scan.query) {
                outputs.push(Output {
                    query: scan.query,
                    bucket_shift: BUCKET_SHIFT,
                    times: TimeRange::ALL,
                    max_row_count: usize::MAX,
                });
            }
        }
    }
    println!("table, time zone, templates, method: ms for 2,048 rows; ns a row for 2 row groups");
    for ((table, time_zone), mut outputs) in groups {
        let connection = &mut connect_in_zone(&process, &time_zone).await;
        let template_count = outputs.len();
        outputs.retain(|output| output.query.get_scan_template().is_some());
        for method in ["own_sql", "alone", "shared"] {
            if arguments.get(1).is_some_and(|selected| selected != method) || outputs.is_empty() {
                continue;
            }
            let mut scan_leaves = async |leaves: &[Range<u64>]| {
                for group in outputs.chunks(if method == "shared" { outputs.len() } else { 1 }) {
                    match method {
                        "own_sql" => drop(
                            run_own_sql(connection, &table, leaves, &group[0])
                                .await
                                .unwrap(),
                        ),
                        _ => drop(
                            run_shared_scan(connection, &table, leaves, group, true)
                                .await
                                .unwrap(),
                        ),
                    }
                }
            };
            let (few_rows, size) = (0..2048, ROW_GROUP_ROW_COUNT);
            let fixed = measure_nanoseconds(&process, async || {
                scan_leaves(std::slice::from_ref(&few_rows)).await
            })
            .await;
            let total = measure_nanoseconds(&process, async || {
                scan_leaves(&[0..size, size..2 * size]).await
            })
            .await;
            println!(
                "{} {time_zone:16} {:3} of {template_count:3} {method:8} {:7.2} ms {:7.1} ns",
                table.name,
                outputs.len(),
                fixed as f64 / 1e6,
                total as f64 / (2 * size) as f64
            );
        }
    }
    Ok(())
}
