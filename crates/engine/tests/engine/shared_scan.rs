//! The shared scan gives the partial rows of each template's own SQL (I27).
//!
//! `PAGELAYER_SCAN_SEEDS` sets the number of random cases, and `PAGELAYER_SCAN_SEED` the first.

use std::collections::BTreeMap;
use std::ops::Range;

use pagelayer_aggregate::merge_rows;
use pagelayer_analysis::{PartialQuery, TimeRange, TimeSet};
use pagelayer_engine_protocol::shared_scan::OutputStatus;
use rand::prelude::*;

use super::templates::*;
use super::*;

const ROW_COUNT: u64 = 40_000;
/// 2026-11-01 05:55 UTC, five minutes before New York's clocks go back.
const START_MICROSECONDS: i64 = 1_793_512_500_000_000;
const TIME_ZONES: [&str; 3] = ["UTC", "America/New_York", "Asia/Kathmandu"];

/// Each `@` is a new random number. The sums of the doubles are exact in any order.
const COLUMNS: &[(&str, &str)] = &[
    ("small", "(@ % 7)::TINYINT - 3"),
    ("medium", "(@ % 300)::INTEGER - 20"),
    ("id", "range * 1000003"),
    (
        "big",
        "[9223372036854775807, -9223372036854775807, 1, 4611686018427387904][1 + @ % 4]",
    ),
    (
        "unsigned",
        "18446744073709551615::UBIGINT - (@ % 3)::UBIGINT",
    ),
    (
        "huge",
        "(@ % 21 - 10)::HUGEINT * 1000000000000000000000000000000",
    ),
    ("price", "((@ % 2000 - 1000) / 100)::DECIMAL(9, 2)"),
    ("wide", "([9e37, -9e37, 1, 5][1 + @ % 4])::DECIMAL(38, 0)"),
    ("ratio", "(@ % 41 - 20) / 4"),
    (
        "special",
        "['0.0', '-0.0', 'nan', '-nan', 'inf', '-inf', '1.5'][1 + @ % 7]::DOUBLE",
    ),
    ("single", "['0.0', '-0.0', 'nan', '2.5'][1 + @ % 4]::FLOAT"),
    ("flag", "@ % 3 = 0"),
    (
        "status",
        "['open', 'Open', '', '12', 'é', 'a status of more than sixteen bytes'][1 + @ % 6]",
    ),
    ("code", "'code-' || md5(@::VARCHAR)"),
    (
        "mood",
        "['sad', 'ok', 'glad'][1 + @ % 3]::ENUM('sad', 'ok', 'glad')",
    ),
    ("token", "md5((@ % 9)::VARCHAR)::UUID"),
    (
        "clock",
        "['10:00:00', '10:00:00.5', '10:00:00.45', '09:00:00', '24:00:00'][1 + @ % 5]::TIME",
    ),
    (
        "day",
        "CASE WHEN @ % 999 = 0 THEN 'infinity' ELSE DATE '2026-01-01' + (@ % 40)::INTEGER END",
    ),
    ("plain", "make_timestamp(TIME_VALUE)"),
    (
        "zoned",
        "CASE WHEN @ % 9999 = 0 THEN '-infinity' ELSE make_timestamptz(TIME_VALUE) END",
    ),
    ("nanos", "make_timestamp_ns(START * 1000 + @ % 50)"),
    (
        "seconds",
        "make_timestamp(START + range * 10000)::TIMESTAMP_S",
    ),
    ("folded", "['a', 'A'][1 + @ % 2]"),
];
/// Mostly ascending. Some are early, in the far future, or just before a whole second.
const TIME_VALUE: &str = "CASE @ % 200 WHEN 0 THEN @ % 9000000000000000 - 3000000000000000
    WHEN 1 THEN (START // 60000000 + @ % 9) * 60000000 - 1
    WHEN 2 THEN (2000000000 + @ % 9) * 60000000 - 1 ELSE START + range * 20000 - @ % 3000000 END";

const KEYS: &[&str] = &[
    "small",
    "medium",
    "id",
    "big",
    "unsigned",
    "huge",
    "price",
    "wide",
    "ratio",
    "special",
    "single",
    "flag",
    "status",
    "code",
    "mood",
    "token",
    "clock",
    "day",
    "nanos",
    "seconds",
    "medium // 50",
    "id % 5",
    "left(code, 6)",
    "upper(status)",
    "mood::VARCHAR || '!'",
    "status IS NULL",
    "coalesce(status, 'none')",
    "small + medium % 2",
    "special::VARCHAR",
    "special * 0",
    "small * 0.0::DOUBLE",
    "(small * -0.0::DOUBLE)::VARCHAR",
    "date_trunc('month', day)",
    "date_trunc('minute', zoned)",
    "date_trunc('hour', plain)",
    "zoned::DATE",
    "hour(zoned)",
    "minute(plain)",
    "second(zoned)",
    "dayname(zoned) || small",
    "coalesce(minute(zoned), -1)",
    "time_bucket(INTERVAL 5 MINUTE, zoned)",
    "time_bucket(INTERVAL 7 SECOND, plain)",
    "date_trunc('hour', zoned AT TIME ZONE 'Asia/Kolkata')",
    "date_trunc('day', zoned + INTERVAL '1 month')",
    "date_trunc('day', zoned + INTERVAL '30 days')",
    "floor(extract(epoch FROM zoned) / 10) * 10",
    "floor(extract(epoch FROM plain) / 15) * 15",
    "floor(epoch(plain) / 7)",
    "floor(epoch(zoned) / 120)",
    "floor(epoch(plain) / 2.5)",
    "to_timestamp(floor(epoch(zoned) / 60) * 60)",
    "floor(epoch(plain) / 60) + second(plain) // 20",
];
const CONDITIONS: &[&str] = &[
    "flag",
    "NOT flag",
    "small > 0",
    "small IN (1, 2, NULL)",
    "medium BETWEEN 5 AND 90",
    "medium = 7",
    "id % 3 = 1",
    "price < 2.5",
    "special > 0",
    "special = 0",
    "status = 'open'",
    "status <> ''",
    "status LIKE '%e%'",
    "status IS NULL",
    "code < 'code-8'",
    "mood >= 'ok'",
    "small < medium",
    "(flag OR status = '12')",
    "minute(zoned) % 2 = 0",
    "plain < zoned",
    "medium > 1000",
];
const TIME_BOUNDS: &[&str] = &[
    "true",
    "zoned >= TIMESTAMPTZ '2000-01-01 00:00:00+00'",
    "zoned >= TIMESTAMPTZ '2000-01-01 00:00:00+00'",
    "plain >= TIMESTAMP '2000-01-01'",
    "day >= DATE '2000-01-01'",
    "id >= 5",
    "nanos >= TIMESTAMP_NS '2000-01-01'",
    "seconds >= TIMESTAMP_S '2000-01-01'",
];
const ADDENDS: &[&str] = &[
    "small",
    "medium",
    "big",
    "unsigned",
    "huge",
    "price",
    "ratio",
    "special",
    "single",
    "flag",
    "price * medium",
    "medium / 4",
    "CASE WHEN status = 'open' THEN 1 ELSE 0.0 END",
    "length(code)",
];
/// Each join with some values of its table. The tables are so large that the partial query has the join.
const JOINS: &[(&str, &[&str])] = &[
    (
        "JOIN places ON c0 = medium",
        &["c1", "size", "size + medium", "coalesce(size, 9)"],
    ),
    (
        "LEFT JOIN places ON c0 = medium + 1 AND size > 1",
        &["c1", "size IS NULL", "c0"],
    ),
    ("JOIN places ON c0 = id // 1000003", &["c1 || size"]),
    (
        "LEFT JOIN labels ON name = status",
        &["is_even", "name", "small"],
    ),
    (
        "JOIN labels ON name = status LEFT JOIN places ON c0 = small",
        &["is_even", "c1"],
    ),
    (REPEATING_JOIN, &["c1", "small"]),
];
const REPEATING_JOIN: &str = "LEFT JOIN places ON c0 % 6000 = medium";
const EQUAL_CONSTANTS: [[&str; 2]; 2] = [["* 0.0::", "* -0.0::"], ["1 month", "30 days"]];
/// Each fails for some rows.
const FAILING_MEASURES: &[&str] = &[
    "sum(wide)",
    "sum(status::INTEGER) FILTER (status = '12')",
    "max(big + small)",
    "min(ln(medium))",
];

struct Case {
    _fixture: Fixture,
    process: Arc<EngineProcess>,
    table: TableName,
}

fn format_table_sql(seed: u64) -> String {
    let mut random = StdRng::seed_from_u64(seed);
    let format_column = |(name, sql): &(&str, &str)| {
        let null_period = [0, 2, 50].choose(&mut random).unwrap();
        let sql = format!(
            "CASE WHEN {null_period} = 0 OR @ % {} > 0 THEN {sql} END AS {name}",
            null_period + 1
        )
        .replace("TIME_VALUE", TIME_VALUE)
        .replace("START", &START_MICROSECONDS.to_string());
        let mut parts = sql.split('@');
        let first = parts.next().unwrap().to_owned();
        parts.fold(first, |text, part| {
            format!(
                "{text}(hash(range + {}) >> 1)::BIGINT{part}",
                random.random::<u32>()
            )
        })
    };
    format!(
        "CREATE TABLE facts AS SELECT {} FROM range({ROW_COUNT});
        ALTER TABLE facts ALTER folded TYPE VARCHAR COLLATE NOCASE;
        CREATE TABLE places AS SELECT (range - 10)::INTEGER AS c0, 'p' || range % 7 AS c1, nullif(range % 5, 0) AS size
            FROM range(12000) WHERE range % 4 > 0;
        CREATE TABLE labels AS SELECT CASE range WHEN 0 THEN 'open' WHEN 1 THEN 'é' WHEN 2 THEN NULL ELSE range::VARCHAR END AS name,
            range % 2 = 0 AS is_even FROM range(12000);
        INSERT INTO places SELECT 100000 + range, 'far', 1 FROM range(3000);
        DELETE FROM facts WHERE rowid BETWEEN 9000 AND 9999 OR rowid % 97 = 0; CHECKPOINT",
        Vec::from_iter(COLUMNS.iter().map(format_column)).join(", ")
    )
}

impl Case {
    async fn start(seed: u64) -> Self {
        let fixture = Fixture::start(&format_table_sql(seed)).await;
        fixture.engine.kill();
        fixture.engine.wait_for_exit().await;
        let (file, spill) = (
            fixture.get_path("freight.duckdb"),
            fixture.get_path("spill"),
        );
        Self {
            process: open_engine(create_launcher(EngineOptions::default()), &file, &spill).await,
            _fixture: fixture,
            table: TableName::new("freight", "main", "facts"),
        }
    }
}

fn generate_query(random: &mut StdRng, time_bound: &str, common_condition: &str) -> String {
    let draw = |random: &mut StdRng, items: &[&'static str], counts: Range<usize>| {
        let count = random.random_range(counts);
        Vec::from_iter(items.sample(random, count).copied())
    };
    let mut items = Vec::from_iter(draw(random, KEYS, 0..3).into_iter().map(str::to_owned));
    for _ in 0..random.random_range(1..4) {
        let [key, addend, condition] =
            [KEYS, ADDENDS, CONDITIONS].map(|list| list.choose(random).unwrap());
        let call = match random.random_range(0..10) {
            0 => "count(*)".to_owned(),
            1 => format!("count({key})"),
            2 => format!("count_if({condition})"),
            3 => format!("bool_and({condition})"),
            4 => format!("bool_or({condition})"),
            5 => format!("min({key})"),
            6 => format!("max({key})"),
            _ => format!("sum({addend})"),
        };
        items.push(match random.random_bool(0.3) {
            true => format!("{call} FILTER ({})", CONDITIONS.choose(random).unwrap()),
            false => call,
        });
    }
    let mut join = "";
    if random.random_bool(0.2) {
        let values;
        (join, values) = *JOINS.choose(random).unwrap();
        let [key, argument] = [(); 2].map(|()| values.choose(random).unwrap());
        items.extend([
            key.to_string(),
            format!("max({argument})"),
            format!("count({argument})"),
        ]);
    }
    if random.random_bool(0.02) {
        items.push(FAILING_MEASURES.choose(random).unwrap().to_string());
    }
    let conditions = [
        vec![time_bound, common_condition],
        draw(random, CONDITIONS, 0..3),
    ]
    .concat();
    format!(
        "SELECT {} FROM facts {join} WHERE {} GROUP BY ALL",
        items.join(", "),
        conditions.join(" AND ")
    )
}

async fn create_output(connection: &mut ReaderConnection, sql: &str) -> Option<Output> {
    Some(Output {
        query: list_fact_scans(connection, sql).await.ok()?.remove(0).query,
        bucket_shift: 40,
        times: TimeRange::ALL,
        max_row_count: usize::MAX,
    })
}

/// DuckDB's choice among equal floating-point values depends on the order of the rows.
fn format_values(batch: &RecordBatch, columns: Range<usize>, row: usize) -> Vec<Option<String>> {
    Vec::from_iter(batch.columns()[columns].iter().map(|column| {
        let text = match column.data_type().is_temporal() {
            true => array_value_to_string(
                &arrow::compute::cast(column, &arrow::datatypes::DataType::Int64).unwrap(),
                row,
            ),
            false => array_value_to_string(column, row),
        };
        let is_float = column.data_type().is_floating();
        let text = text.map(|text| {
            if is_float && text == "-0.0" {
                "0.0".into()
            } else {
                text
            }
        });
        column.is_valid(row).then(|| text.unwrap())
    }))
}

fn list_types(batch: &RecordBatch, columns: Range<usize>) -> Vec<arrow::datatypes::Field> {
    let fields = batch.schema_ref().fields()[columns].iter();
    Vec::from_iter(fields.map(|field| field.as_ref().clone().with_name("")))
}

fn assert_equal_rows(output: &Output, actual: &RecordBatch, expected: &RecordBatch, context: &str) {
    let time_count = usize::from(output.query.has_time_column());
    let actual_columns = 1 + 2 * time_count..actual.num_columns();
    let expected_columns = 1 + time_count..expected.num_columns() - 2 * time_count;
    assert_eq!(
        list_types(actual, actual_columns.clone()),
        list_types(expected, expected_columns.clone()),
        "{context}"
    );
    let index_rows = |batch: &RecordBatch, columns: Range<usize>, time_index: usize| {
        let leaves = read_integers(batch, 0);
        let times = [0, 1].map(|offset| read_integers(batch, (time_index + offset) * time_count));
        let rows = BTreeMap::from_iter((0..batch.num_rows()).map(|row| {
            let times = TimeRange::new(times[0][row].unwrap(), times[1][row].unwrap());
            let buckets = [times.min, times.max].map(|time| time >> output.bucket_shift);
            assert_eq!(buckets[0], buckets[1], "{context}");
            (
                (
                    leaves[row],
                    buckets[0],
                    format_values(batch, columns.clone(), row),
                ),
                times,
            )
        }));
        assert_eq!(rows.len(), batch.num_rows(), "{context}");
        rows
    };
    let actual_rows = index_rows(actual, actual_columns, 1);
    let expected_rows = index_rows(expected, expected_columns.clone(), expected_columns.end);
    for (row, times) in &expected_rows {
        let is_enclosed = actual_rows
            .get(row)
            .is_some_and(|actual| actual.contains(*times));
        assert!(
            is_enclosed,
            "{context}: no row {row:?}, but {:?}",
            actual_rows.range(row.clone()..).next()
        );
    }
    assert_eq!(actual_rows.len(), expected_rows.len(), "{context}");
}

/// The native merge of the partial rows of all row groups equals one aggregation of their rows.
async fn check_merge(
    connection: &mut ReaderConnection,
    table: &TableName,
    query: &PartialQuery,
    rows: &RecordBatch,
    context: &str,
) {
    let first_key_index = if query.has_time_column() { 3 } else { 1 };
    let rows = rows
        .project(&Vec::from_iter(first_key_index..rows.num_columns()))
        .unwrap();
    let sql = query.get_scan_sql(table, None, &TimeSet::from(TimeRange::ALL));
    let Ok(expected) = query_batch(connection, sql).await else {
        return;
    };
    let merged = merge_rows(&rows, query.get_merge_functions()).unwrap();
    let [merged, expected] = [merged, expected].map(|batch| {
        let mut rows = Vec::from_iter(
            (0..batch.num_rows()).map(|row| format_values(&batch, 0..batch.num_columns(), row)),
        );
        rows.sort();
        rows
    });
    assert!(merged == expected, "{context}: the merge differs");
}

/// Returns the number of outputs that it has compared.
async fn check_random_scan(case: &Case, seed: u64) -> usize {
    let random = &mut StdRng::seed_from_u64(seed);
    let connection = &mut connect_in_zone(&case.process, TIME_ZONES.choose(random).unwrap()).await;
    let (is_edge, is_whole) = (random.random_bool(0.25), random.random_bool(0.5));
    let mut ends =
        Vec::from_iter((0..random.random_range(2..6)).map(|_| random.random_range(0..ROW_COUNT)));
    ends.extend([0, ROW_COUNT].into_iter().filter(|_| is_whole));
    ends.sort_unstable();
    let leaves = Vec::from_iter(ends.windows(2).map(|pair| pair[0]..pair[1]));
    let common_condition = if random.random_bool(0.3) {
        CONDITIONS.choose(random).unwrap()
    } else {
        "true"
    };
    let (mut outputs, mut texts) = (Vec::new(), Vec::new());
    for _ in 0..*[1, 3, 24].choose(random).unwrap() {
        let time_bound = if is_edge {
            TIME_BOUNDS[1]
        } else {
            TIME_BOUNDS.choose(random).unwrap()
        };
        let sql = generate_query(random, time_bound, common_condition);
        // The template's own SQL would confuse them, so it is no reference.
        if (EQUAL_CONSTANTS.iter()).any(|pair| pair.iter().all(|text| sql.contains(text))) {
            continue;
        }
        let output = create_output(connection, &sql).await;
        let Some(mut output) = output.filter(|output| output.query.get_scan_template().is_some())
        else {
            continue;
        };
        // DuckDB gives an infinite time a bucket of its own.
        output.bucket_shift = *[2, 24, 28, 30].choose(random).unwrap();
        if is_edge {
            let start = START_MICROSECONDS + random.random_range(0..800_000_000);
            (output.bucket_shift, output.times) = (0, TimeRange::new(start, start + 30_000_000));
        }
        outputs.push(output);
        texts.push(format!("seed {seed}: {sql}"));
    }
    let (mut pending, mut compared_count) = (vec![Vec::from_iter(0..outputs.len())], 0);
    let mut applies_common_conditions = true;
    while let Some(members) = pending.pop().filter(|members| !members.is_empty()) {
        let selected = Vec::from_iter(members.iter().map(|&member| outputs[member].clone()));
        let results = run_shared_scan(
            connection,
            &case.table,
            &leaves,
            &selected,
            applies_common_conditions,
        );
        let results = match results.await {
            Ok(results) => results,
            Err(_) if members.len() > 1 => {
                applies_common_conditions = false;
                pending.extend(members.chunks(members.len().div_ceil(2)).map(<[_]>::to_vec));
                continue;
            }
            Err(error) => {
                let text = &texts[members[0]];
                assert!(
                    (FAILING_MEASURES.iter().chain([&REPEATING_JOIN]))
                        .any(|item| text.contains(item)),
                    "{text}: {error}"
                );
                continue;
            }
        };
        for (&member, result) in members.iter().zip(results) {
            let (output, text) = (&outputs[member], &texts[member]);
            let Ok(actual) = result else {
                assert_eq!(result.unwrap_err(), OutputStatus::Postponed, "{text}");
                pending.push(vec![member]);
                continue;
            };
            let expected = run_own_sql(connection, &case.table, &leaves, output).await;
            let expected = expected.unwrap_or_else(|error| panic!("{text}: {error}"));
            assert_equal_rows(output, &actual, &expected, text);
            if is_whole && !is_edge {
                check_merge(connection, &case.table, &output.query, &actual, text).await;
            }
            compared_count += 1;
        }
    }
    compared_count
}

#[tokio::test]
async fn random_templates_get_the_rows_of_their_own_sql() {
    const SEEDS_PER_TABLE: u64 = 12;
    let get_number =
        |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let (start, seed_count) = (
        get_number("PAGELAYER_SCAN_SEED", 0),
        get_number("PAGELAYER_SCAN_SEEDS", 24),
    );
    let mut compared_count = 0;
    for first_seed in (start..start + seed_count).step_by(SEEDS_PER_TABLE as usize) {
        let case = Case::start(first_seed).await;
        for seed in first_seed..first_seed + SEEDS_PER_TABLE {
            compared_count += check_random_scan(&case, seed).await;
            // An expected error could have been a crash.
            assert!(
                case.process.ping().await.is_ok(),
                "seed {seed} has ended the engine"
            );
        }
    }
    println!("compared {compared_count} outputs");
    assert!(compared_count as u64 > 5 * seed_count);
}

async fn create_outputs(connection: &mut ReaderConnection, select_lists: &[&str]) -> Vec<Output> {
    let mut outputs = Vec::new();
    for select_list in select_lists {
        let sql = format!("SELECT {select_list}, count(*) FROM facts GROUP BY ALL");
        outputs.push(create_output(connection, &sql).await.expect(select_list));
    }
    outputs
}

/// In one scan, so that DuckDB could confuse the constants of two keys.
#[tokio::test]
async fn every_key_is_shared_and_has_its_own_values() {
    let (case, leaves) = (Case::start(1).await, [0..3000, 3000..6000]);
    for time_zone in TIME_ZONES {
        let connection = &mut connect_in_zone(&case.process, time_zone).await;
        let mut outputs = create_outputs(connection, KEYS).await;
        let mut keys = KEYS.to_vec();
        let index = keys
            .iter()
            .position(|key| key.contains("7 SECOND"))
            .unwrap();
        keys.remove(index);
        assert!(outputs.remove(index).query.get_scan_template().is_none());
        let results = run_shared_scan(connection, &case.table, &leaves, &outputs, true).await;
        for ((output, result), key) in outputs.iter().zip(results.unwrap()).zip(keys) {
            let expected = run_own_sql(connection, &case.table, &leaves, output).await;
            assert_equal_rows(output, &result.unwrap(), &expected.unwrap(), key);
        }
    }
}

#[tokio::test]
async fn joins_by_one_column_are_shared_unless_a_key_repeats() {
    let (case, leaves) = (Case::start(1).await, [0..3000, 3000..ROW_COUNT]);
    let connection = &mut connect_in_zone(&case.process, "UTC").await;
    let mut outputs = Vec::new();
    for (join, values) in JOINS {
        let sql = format!(
            "SELECT {}, sum(price) FROM facts {join} GROUP BY ALL",
            values.join(", ")
        );
        outputs.push(create_output(connection, &sql).await.unwrap());
        assert!(!outputs.last().unwrap().query.get_dimensions().is_empty());
    }
    let error = run_shared_scan(connection, &case.table, &leaves, &outputs, true).await;
    assert!(
        error
            .unwrap_err()
            .message
            .contains("several rows for one key")
    );
    outputs.pop();
    let results = run_shared_scan(connection, &case.table, &leaves, &outputs, true).await;
    for ((output, result), (join, _)) in outputs.iter().zip(results.unwrap()).zip(JOINS) {
        let expected = run_own_sql(connection, &case.table, &leaves, output).await;
        assert_equal_rows(output, &result.unwrap(), &expected.unwrap(), join);
    }
}

#[tokio::test]
async fn group_of_only_one_zero_keeps_its_sign() {
    let (case, leaves) = (Case::start(1).await, [0..1, 1..ROW_COUNT]);
    let connection = &mut connect_in_zone(&case.process, "UTC").await;
    let outputs = create_outputs(connection, &["special, special::VARCHAR", "special"]).await;
    let results = run_shared_scan(connection, &case.table, &leaves, &outputs, true).await;
    let rows = results.unwrap().remove(0).unwrap();
    let rows =
        Vec::from_iter((0..rows.num_rows()).map(|row| {
            [1, 2].map(|index| array_value_to_string(rows.column(index), row).unwrap())
        }));
    for zero in ["0.0", "-0.0"] {
        assert!(rows.contains(&[zero; 2].map(str::to_owned)), "{rows:?}");
    }
}

/// Whether the shared scan computes more than a row count. An unsupported item is omitted, and
/// refused with the final statement.
fn has_shared_item(query: &PartialQuery) -> bool {
    (query.get_scan_template())
        .is_some_and(|template| template.keys.len() + template.states.len() > 1)
}

#[tokio::test]
async fn collations_and_costly_functions_are_not_shared() {
    let case = Case::start(1).await;
    let connection = &mut connect_in_zone(&case.process, "UTC").await;
    for item in [
        "folded",
        "min(folded)",
        "status COLLATE NOCASE",
        "count(*) FILTER (folded = 'a')",
        "levenshtein(code, status)",
    ] {
        let sql = format!("SELECT {item}, count(*) FROM facts GROUP BY ALL");
        let output = create_output(connection, &sql).await;
        assert!(
            output.is_none_or(|output| !has_shared_item(&output.query)),
            "{item}"
        );
    }
}

#[tokio::test]
async fn limits_of_rows_and_bytes_affect_only_their_outputs() {
    let (case, leaves) = (Case::start(1).await, [0..1, 1..ROW_COUNT]);
    let connection = &mut connect_in_zone(&case.process, "UTC").await;
    let long_key = |length| format!("id, status || '{}'", "x".repeat(length));
    let keys = [
        "small",
        "medium",
        &long_key(3000),
        &long_key(500),
        &long_key(501),
        &long_key(502),
        &long_key(503),
        &long_key(504),
    ];
    let mut outputs = create_outputs(connection, &keys).await;
    outputs[1].max_row_count = 100;
    let results = run_shared_scan(connection, &case.table, &leaves, &outputs[..3], true).await;
    let statuses = Vec::from_iter(results.unwrap().into_iter().map(Result::err));
    assert_eq!(
        statuses,
        [
            None,
            Some(OutputStatus::TooLarge),
            Some(OutputStatus::TooLarge)
        ]
    );
    let results = run_shared_scan(connection, &case.table, &leaves, &outputs[3..], true).await;
    let statuses = Vec::from_iter(results.unwrap().into_iter().map(Result::err));
    assert!(statuses.contains(&None) && statuses.contains(&Some(OutputStatus::Postponed)));
    let argument = format!("min(code || id || '{}')", "x".repeat(12_000));
    let outputs = create_outputs(connection, &[&argument]).await;
    let error = run_shared_scan(connection, &case.table, &leaves, &outputs, true).await;
    assert!(
        error
            .unwrap_err()
            .message
            .contains("a scan needs more than")
    );
}
