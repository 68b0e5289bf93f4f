//! Seeded random histories of one table. `PAGELAYER_HISTORY_COUNT` sets their number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagelayer_duckdb_format::*;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::database::{Database, STORAGE_VERSIONS, Snapshot};
use crate::slices::{check_random_slice, check_whole_slice};

const DEFAULT_HISTORY_COUNT: u64 = 12;
const CHECKPOINT_COUNT: usize = 20;

/// Expressions of the integer `i`. The first `BOUNDED_COUNT` have a type with bounds.
const EXPRESSIONS: &[&str] = &[
    "(i % 200 - 100)::TINYINT",
    "(i // 300 % 1000)::SMALLINT",
    "7::INTEGER",
    "(i * 1000003 - 5000000000)::BIGINT",
    "(i % 256)::UTINYINT",
    "(i % 65536)::USMALLINT",
    "(hash(i) % 4294967296)::UINTEGER",
    "(hash(i) >> 1)::UBIGINT",
    "DATE '1960-01-01' + (i % 9000)::INTEGER",
    "if(i % 5000 = 0, 'infinity', make_timestamp(i * 1000000 - 99000000))::TIMESTAMP",
    "make_timestamp(i * 1000000)::TIMESTAMP_S",
    "make_timestamp(i * 1000000)::TIMESTAMP_MS",
    "make_timestamp(i * 1000000)::TIMESTAMP_NS",
    "to_timestamp(i)",
    "i % 3 = 0",
    "i::HUGEINT * -99999999999999999999",
    "i::UHUGEINT << 70",
    "md5(i::VARCHAR)::UUID",
    "(i / 4)::FLOAT",
    "sqrt(i)",
    "(i % 999 / 10)::DECIMAL(4, 1)",
    "(i / 100)::DECIMAL(18, 2)",
    "(i / 100)::DECIMAL(19, 2)",
    "TIME '00:00' + to_seconds(i)",
    "(TIME '00:00' + to_seconds(i))::TIMETZ",
    "to_days(i::INTEGER) - to_minutes(i)",
    "'city ' || i % 20",
    "'shipment number ' || i",
    "('Name' || i % 7) COLLATE NOCASE",
    "repeat(md5(i::VARCHAR), if(i % 700 = 0, 900, 1))",
    "encode('b' || i)",
    "i::INTEGER::BIT",
    "i::BIGNUM",
    "['a', 'b', 'c'][i % 3 + 1]::ENUM('c', 'a', 'b')",
    "range(i % 4)",
    "[i, -i]::BIGINT[2]",
    "{'a': i, 'b': {'c': ['x' || i % 9]}}",
    "MAP {'k' || i % 3: i / 2}",
    "if(i % 2 = 0, i::UNION(n BIGINT, s VARCHAR), ('s' || i)::UNION(n BIGINT, s VARCHAR))",
    "to_json({'a': i})",
    "{'a': i, 'b': 'x' || i % 5}::VARIANT",
];
const BOUNDED_COUNT: usize = 14;
const COMPRESSIONS: [&str; 11] = [
    "auto",
    "uncompressed",
    "rle",
    "bitpacking",
    "dictionary",
    "fsst",
    "dict_fsst",
    "zstd",
    "alp",
    "alprd",
    "roaring",
];

fn list_expressions(storage_version: &str) -> &'static [&'static str] {
    let lacks_variant = storage_version < "v1.5.0";
    &EXPRESSIONS[..EXPRESSIONS.len() - usize::from(lacks_variant)]
}

/// Checks each snapshot of the table `t` against DuckDB, and against all earlier snapshots.
#[derive(Default)]
struct Checker {
    rows_by_fingerprint: BTreeMap<Fingerprint, String>,
    repeated_count: usize,
    compressions: BTreeSet<String>,
    previous: Option<(Snapshot, Arc<RowGroupList>, TableLayout)>,
}

impl Checker {
    fn check_snapshot(&mut self, database: &Database, snapshot: Snapshot) -> TableLayout {
        let table = snapshot.find_table("t");
        let names = Vec::from_iter(table.list_stored_columns().map(|column| &*column.name));
        let layout = snapshot.read_layout("t", &names).unwrap();
        self.check_segments(database, &snapshot, &table);
        for (name, column) in names.iter().zip(&layout.columns) {
            let layout = TableLayout {
                columns: vec![column.clone()],
                ..layout.clone()
            };
            self.check_rows(database, &layout, name);
        }

        let previous = self.previous.as_ref();
        let changed = previous.map(|(old, ..)| snapshot.list_changed_blocks(old));
        let old_list = previous.map(|(_, list, _)| list);
        let list = RowGroupList::read(&snapshot, &table, old_list.zip(changed.as_ref())).unwrap();
        // After DDL, the old column with this index can be an unrelated one.
        let columns = names.iter().enumerate().map(|(index, name)| {
            let old = previous.and_then(|(.., layout)| layout.columns.get(index));
            let column =
                ColumnLayout::read(&snapshot, &list, name, old.zip(changed.as_ref())).unwrap();
            assert_eq!(column.chunks, layout.columns[index].chunks);
            column
        });
        let updated = TableLayout::new(table.clone(), &list, columns.collect());
        assert_eq!(updated.row_groups, layout.row_groups);
        assert_eq!(updated.get_digest(), layout.get_digest());
        self.previous = Some((snapshot, list, updated));
        layout
    }

    fn check_segments(&mut self, database: &Database, snapshot: &Snapshot, table: &Table) {
        let mut actual = Vec::new();
        let row_groups = RowGroupReader::open(snapshot, table)
            .unwrap()
            .iterate_until_error();
        for (index, row_group) in row_groups.enumerate() {
            for (column_index, column) in table.list_stored_columns().enumerate() {
                for segment in read_segments(
                    snapshot,
                    row_group.columns[column_index],
                    &column.column_type,
                )
                .unwrap()
                {
                    let Segment {
                        first_row,
                        row_count,
                        offset,
                        overflow_block_ids,
                        ..
                    } = segment;
                    let block_id = segment.block_id.map_or(-1, i64::from);
                    actual.push(format!("{index} {column_index} {first_row} {row_count} {block_id} {offset} {overflow_block_ids:?}"));
                }
            }
        }
        let mut expected = Vec::new();
        for [segment, compression] in database.query(
            "SELECT concat_ws(' ', row_group_id, column_id, start, count, block_id, block_offset,
                additional_block_ids::VARCHAR), compression FROM pragma_storage_info('snapshot.t')",
        ) {
            expected.push(segment);
            self.compressions.insert(compression.to_lowercase());
        }
        actual.sort();
        expected.sort();
        assert_eq!(actual, expected);
    }

    /// `layout` has only the column `name`.
    fn check_rows(&mut self, database: &Database, layout: &TableLayout, name: &str) {
        let chunks = &layout.columns[0].chunks;
        let number = match layout.table.find_column(name).unwrap().column_type.id {
            _ if chunks.iter().all(|chunk| chunk.bounds.is_none()) => "0",
            type_id::DATE => "v - DATE '1970-01-01'",
            type_id::TIMESTAMP_SEC => "epoch(v)::BIGINT",
            type_id::TIMESTAMP_MS => "epoch_ms(v::TIMESTAMP)",
            type_id::TIMESTAMP | type_id::TIMESTAMP_TZ => {
                "if(isinf(v), 9223372036854775807, epoch_us(v))"
            }
            type_id::TIMESTAMP_NS => "epoch_ns(v)",
            _ => "v",
        };
        let cases =
            String::from_iter(layout.row_groups.iter().enumerate().map(|(index, group)| {
                format!(
                    "WHEN r - {} BETWEEN 0 AND {} - 1 THEN {index} ",
                    group.first_row_id, group.row_count
                )
            }));
        let mut contents = vec![String::new(); chunks.len()];
        for [index, content, min, max, has_null] in database.query(&format!(
            "SELECT CASE {cases} WHEN true THEN -1 END, md5(list(v ORDER BY r)::VARCHAR),
                min({number}), max({number}), bool_or(v IS NULL)
            FROM (SELECT rowid AS r, {name} AS v FROM snapshot.t) GROUP BY 1"
        )) {
            let index: usize = index.parse().expect("each rowid is in a row group");
            contents[index] = content;
            if let Some(bounds) = chunks[index].bounds {
                assert!(bounds.may_have_null || has_null == "false");
                for value in [min, max].iter().filter(|value| !value.is_empty()) {
                    assert!(
                        (bounds.min..=bounds.max).contains(&value.parse().unwrap()),
                        "{value} is outside {bounds:?}"
                    );
                }
            }
        }
        self.record_content(layout.get_digest(), contents.concat());
        for (index, content) in contents.into_iter().enumerate() {
            self.record_content(layout.get_row_group_fingerprint(index), content);
        }
    }

    fn record_content(&mut self, fingerprint: Fingerprint, content: String) {
        if let Some(earlier) = self
            .rows_by_fingerprint
            .insert(fingerprint, content.clone())
        {
            assert_eq!(earlier, content, "equal fingerprints have different rows");
            self.repeated_count += 1;
        }
    }
}

struct History {
    random: SmallRng,
    expressions: &'static [&'static str],
    /// The name and expression of each stored column but `id`.
    columns: Vec<(String, String)>,
    next_id: u64,
}

impl History {
    fn create_column(&mut self) -> (String, String) {
        let expression = self.expressions.choose(&mut self.random).unwrap();
        let conditions = ["i >= 0", "i % 5 > 0", "i % 997 > 0", "i // 3000 % 2 = 0"];
        let condition = conditions.choose(&mut self.random).unwrap();
        (
            format!("c{}", self.random.random::<u32>()),
            format!("CASE WHEN {condition} THEN {expression} END"),
        )
    }

    fn create_rows(&mut self) -> String {
        let (start, max_count) = (
            self.next_id,
            *[5, 900, 7000].choose(&mut self.random).unwrap(),
        );
        self.next_id += self.random.random_range(1..max_count);
        let columns = self
            .columns
            .iter()
            .map(|(name, expression)| format!(", {expression} AS {name}"));
        format!(
            "SELECT i AS id{} FROM range({start}, {}) r(i)",
            String::from_iter(columns),
            self.next_id
        )
    }

    fn create_filter(&mut self) -> String {
        let start = self.random.random_range(0..self.next_id);
        let end = start + [0, 50, 1500, 5000].choose(&mut self.random).unwrap();
        let condition = ["true", "id % 2 = 0", "id % 100 > 0"]
            .choose(&mut self.random)
            .unwrap();
        format!("id BETWEEN {start} AND {end} AND {condition}")
    }

    fn create_statement(&mut self) -> String {
        let index = self.random.random_range(0..self.columns.len());
        let (name, expression) = self.columns[index].clone();
        let evaluate = |expression: &str, shift: u8| {
            format!("list_transform([id + {shift}], lambda i: {expression})[1]")
        };
        match self.random.random_range(0..16) {
            0..3 => format!(
                "UPDATE t SET {name} = {} WHERE {}",
                evaluate(&expression, self.random.random()),
                self.create_filter()
            ),
            3..6 => format!("DELETE FROM t WHERE {}", self.create_filter()),
            6 => format!(
                "SET force_compression = '{}'",
                COMPRESSIONS.choose(&mut self.random).unwrap()
            ),
            7 if self.columns.len() > 2 => {
                format!("ALTER TABLE t DROP {}", self.columns.remove(index).0)
            }
            8 => {
                let (name, _) = self.create_column();
                self.columns.push((name.clone(), "(i % 9)::INTEGER".into()));
                format!("ALTER TABLE t ADD {name} INTEGER DEFAULT {}", index % 2)
            }
            9 => {
                self.columns[index].1 = format!("({expression})::VARCHAR");
                format!("ALTER TABLE t ALTER {name} TYPE VARCHAR")
            }
            10 if index > 0 => {
                let other = std::mem::replace(&mut self.columns[0].0, name.clone());
                self.columns[index].0 = other.clone();
                format!(
                    "ALTER TABLE t RENAME {name} TO x; ALTER TABLE t RENAME {other} TO {name}; ALTER TABLE t RENAME x TO {other}"
                )
            }
            _ => format!("INSERT INTO t {}", self.create_rows()),
        }
    }
}

/// Calls `check_snapshot` after each checkpoint of each history.
fn run_histories(mut check_snapshot: impl FnMut(&Database, Snapshot)) {
    let history_count = std::env::var("PAGELAYER_HISTORY_COUNT")
        .map_or(DEFAULT_HISTORY_COUNT, |count| count.parse().unwrap());
    for seed in 0..history_count {
        // Half of the histories use the newest version.
        let version = STORAGE_VERSIONS[(seed % 2 * (1 + seed / 2 % 5)) as usize];
        let database = Database::create(version, if seed % 3 == 0 { 262_144 } else { 16_384 });
        let mut history = History {
            random: SmallRng::seed_from_u64(seed),
            expressions: list_expressions(version),
            columns: Vec::new(),
            next_id: 0,
        };
        history.columns = (0..4).map(|_| history.create_column()).collect();
        let mut sql = format!("CREATE TABLE t AS {}", history.create_rows());
        for _ in 0..CHECKPOINT_COUNT {
            println!("seed {seed}, {version}: {sql}");
            check_snapshot(&database, database.seal(&sql));
            if history.random.random_ratio(1, 6) {
                database.reopen();
            }
            let statements =
                (0..history.random.random_range(0..4)).map(|_| history.create_statement());
            sql = Vec::from_iter(statements).join("; ");
        }
        database.run("USE scratch; DETACH writer; DETACH snapshot");
    }
}

#[test]
fn slices_equal_their_source() {
    let mut random = SmallRng::seed_from_u64(0);
    run_histories(|database, snapshot| {
        check_random_slice(database, &snapshot, "t", &mut random);
    });
}

#[test]
fn equal_fingerprints_imply_equal_rows() {
    let mut checker = Checker::default();
    run_histories(|database, snapshot| drop(checker.check_snapshot(database, snapshot)));
    let (repeated_count, distinct_count) =
        (checker.repeated_count, checker.rows_by_fingerprint.len());
    println!("{distinct_count} fingerprints recurred {repeated_count} times");
    assert!(repeated_count > distinct_count);
}

#[test]
fn every_type_and_compression_is_parsed() {
    let mut checker = Checker::default();
    // Dictionary and FSST were replaced in storage version 1.3.
    for version in ["v2.0.0", "v1.5.0", "v1.2.0"] {
        let database = Database::create(version, 262_144);
        let expressions = list_expressions(version).iter().enumerate();
        let columns = expressions.map(|(index, expression)| {
            format!("CASE WHEN i % 99 > 0 THEN {expression} END AS c{index}")
        });
        let rows = format!(
            "SELECT {} FROM range(2048) r(i)",
            Vec::from_iter(columns).join(", ")
        );
        checker.check_snapshot(
            &database,
            database.seal(&format!("CREATE TABLE t AS {rows} LIMIT 0")),
        );
        for compression in COMPRESSIONS {
            database.run(&format!(
                "SET force_compression = '{compression}'; INSERT INTO t {rows}; CHECKPOINT"
            ));
        }
        let snapshot = database.seal("");
        check_whole_slice(&database, &snapshot, "t");
        let layout = checker.check_snapshot(&database, snapshot);
        database.reopen();
        let rewritten = database.seal(&format!(
            "SET experimental_metadata_reuse = false; INSERT INTO t {rows}"
        ));
        for (index, column) in layout.columns.iter().enumerate() {
            let rewritten = rewritten.read_layout("t", &[&format!("c{index}")]).unwrap();
            let mut pairs = column.chunks.iter().zip(rewritten.columns[0].chunks.iter());
            assert!(
                pairs.all(|(old, new)| old == new),
                "{version}: {} is unstable",
                EXPRESSIONS[index]
            );
            let has_bounds = |chunk: &ColumnChunk| chunk.bounds.is_some();
            assert!(
                column
                    .chunks
                    .iter()
                    .all(|chunk| has_bounds(chunk) == (index < BOUNDED_COUNT)),
                "{}",
                EXPRESSIONS[index]
            );
        }
    }
    for compression in COMPRESSIONS[1..].iter().chain(&["constant"]) {
        assert!(
            checker.compressions.contains(*compression),
            "{compression} is not in {:?}",
            checker.compressions
        );
    }
}
