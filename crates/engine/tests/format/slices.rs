//! Compares slices with the snapshots that they were written from.

use std::collections::BTreeSet;

use pagelayer_duckdb_format::*;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::database::{Database, STORAGE_VERSIONS, Snapshot};

const MAX_SLICE_BYTES: usize = 64 << 20;

fn list_row_groups(snapshot: &Snapshot, table_name: &str) -> Vec<RowGroup> {
    let layout = snapshot.read_layout(table_name, &[]).unwrap();
    Vec::from_iter((0..).map_while(|index| layout.list.get_row_group(index)))
}

fn list_column_names(table: &Table) -> Vec<String> {
    Vec::from_iter(
        table
            .list_stored_columns()
            .map(|column| column.name.clone()),
    )
}

/// Without an index, the file has zeros in each block of the snapshot that the slice does not list.
fn attach_slice(database: &Database, snapshot: &Snapshot, tables: &[TableSelection]) {
    let slice = Slice::write(snapshot, &snapshot.header_pages, tables, MAX_SLICE_BYTES).unwrap();
    let mut blocks =
        vec![vec![0; snapshot.header.block_bytes as usize]; slice.block_count as usize];
    let mut block_ids = BTreeSet::from_iter(slice.data_block_ids.iter().map(|id| *id as usize));
    if tables.iter().any(|table| table.keeps_index) {
        let metadata_ids = FreeList::read(snapshot, &snapshot.header)
            .unwrap()
            .metadata_block_ids;
        block_ids.extend(
            (0..snapshot.header.block_count as usize)
                .filter(|id| !metadata_ids.contains(&(*id as u64))),
        );
    }
    for id in block_ids
        .into_iter()
        .filter(|id| *id < snapshot.blocks.len())
    {
        blocks[id] = snapshot.blocks[id].to_vec();
    }
    for (id, block) in slice.blocks {
        blocks[id as usize] = block;
    }
    database.attach_slice(&[slice.headers, blocks.concat()].concat());
}

/// Runs `SELECT select_list FROM table WHERE condition` on the slice and on the selected source rows.
fn compare_query(
    database: &Database,
    selection: &TableSelection,
    select_list: &str,
    condition: &str,
) -> String {
    let ranges = String::from_iter(selection.row_groups.iter().map(|group| {
        format!(
            " OR rowid - {} BETWEEN 0 AND {} - 1",
            group.first_row_id, group.row_count
        )
    }));
    let run_query = |table: String, condition: String| {
        let sql = format!(
            "SELECT q::VARCHAR FROM (SELECT {select_list} FROM {table} WHERE {condition}) q"
        );
        database.query::<1>(&sql).concat().concat()
    };
    let expected = run_query(
        format!("snapshot.{}", selection.table.name),
        format!("({condition}) AND (false{ranges})"),
    );
    let actual = run_query(format!("slice.{}", selection.name), condition.to_owned());
    assert_eq!(actual, expected, "SELECT {select_list} WHERE {condition}");
    actual
}

fn compare_table(database: &Database, selection: &TableSelection) {
    let compare = |select_list: &str, condition: &str| {
        compare_query(database, selection, select_list, condition)
    };
    compare("count(*)", "true");
    compare("min(rowid), max(rowid)", "true");
    for name in selection.column_names {
        let digest = format!(
            "md5(list((rowid, {name}) ORDER BY rowid)::VARCHAR), any_value(typeof({name}))"
        );
        compare(&digest, "true");
        // DuckDB answers these from statistics where it can.
        compare(&format!("count({name})"), "true");
        compare("count(*)", &format!("{name} IS NULL"));
        let column_type = &selection.table.find_column(name).unwrap().column_type;
        if column_type.id == type_id::VARIANT {
            continue;
        }
        compare(&format!("count(DISTINCT {name})"), "true");
        if !column_type.has_collation {
            compare(&format!("min({name}), max({name})"), "true");
        }
        let pivot = format!(
            "(SELECT {name} FROM snapshot.{} ORDER BY hash(rowid) LIMIT 1)",
            selection.table.name
        );
        compare(&digest, &format!("{name} >= {pivot}"));
    }
}

pub fn check_whole_slice(database: &Database, snapshot: &Snapshot, table_name: &str) {
    let table = snapshot.find_table(table_name);
    let selections = [TableSelection {
        table: &table,
        name: "whole".into(),
        column_names: &list_column_names(&table),
        row_groups: list_row_groups(snapshot, table_name),
        keeps_index: false,
    }];
    attach_slice(database, snapshot, &selections);
    compare_table(database, &selections[0]);
}

/// The slice has two random selections of the table.
pub fn check_random_slice(
    database: &Database,
    snapshot: &Snapshot,
    table_name: &str,
    random: &mut SmallRng,
) {
    let table = snapshot.find_table(table_name);
    let column_lists = [(); 2].map(|()| {
        let mut names = list_column_names(&table);
        names.shuffle(random);
        names.truncate(random.random_range(0..=names.len()));
        names
    });
    let selections = Vec::from_iter(column_lists.iter().enumerate().map(
        |(index, column_names)| {
            let share = *[0.1, 0.5, 1.0].choose(random).unwrap();
            let mut row_groups = list_row_groups(snapshot, table_name);
            row_groups.retain(|_| random.random_bool(share));
            TableSelection {
                table: &table,
                name: format!("t{index}"),
                column_names,
                row_groups,
                keeps_index: random.random(),
            }
        },
    ));
    attach_slice(database, snapshot, &selections);
    for selection in &selections {
        compare_table(database, selection);
    }
}

/// Every kind of definition that names another catalog entry, around three keys.
const DEFINITIONS: &str = "
    CREATE SCHEMA other; CREATE SEQUENCE other.numbers; CREATE MACRO twice(x) AS x * 2;
    CREATE TYPE other.mood AS ENUM ('sad', 'glad'); CREATE TYPE point AS STRUCT(x INTEGER, mood other.mood);
    CREATE TYPE amount AS DECIMAL(9, 2);
    CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent FROM range(10);
    CREATE TABLE t (
        doubled AS (id * 2), parent_id INTEGER REFERENCES parent (id), id BIGINT PRIMARY KEY,
        number BIGINT NOT NULL DEFAULT nextval('other.numbers'), mood other.mood DEFAULT 'sad', location point,
        price amount CHECK (price >= 0) DEFAULT twice(1), label AS (upper(code)), code VARCHAR UNIQUE,
        name VARCHAR COLLATE NOCASE, token UUID, UNIQUE (parent_id, number), UNIQUE (token));
    COMMENT ON COLUMN t.code IS 'a key';
    INSERT INTO t (parent_id, id, mood, location, price, code, name, token)
        SELECT i % 10, i, if(i % 3 = 0, 'glad', 'sad'), {'x': i, 'mood': 'glad'}, i / 100, 'code ' || i,
            if(i % 2 = 0, 'Name', 'NAME') || i % 5, md5(i::VARCHAR)::UUID FROM range(20000) r(i);
    CREATE INDEX by_price ON t (price);
    CREATE TABLE child (id BIGINT REFERENCES t (id))";

#[test]
fn slices_omit_definitions_that_name_other_entries() {
    for (seed, version) in (0..).zip(STORAGE_VERSIONS) {
        let (database, mut random) = (
            Database::create(version, 262_144),
            SmallRng::seed_from_u64(seed),
        );
        for sql in [
            DEFINITIONS,
            "DELETE FROM t WHERE id BETWEEN 3000 AND 9000 OR id % 7 = 0",
        ] {
            let snapshot = database.seal(sql);
            check_whole_slice(&database, &snapshot, "t");
            for table_name in ["t", "t", "t", "parent", "child"] {
                check_random_slice(&database, &snapshot, table_name, &mut random);
            }
        }
    }
}

#[test]
fn kept_index_finds_exactly_the_keys_of_the_selected_row_groups() {
    for version in STORAGE_VERSIONS {
        let database = Database::create(version, 262_144);
        database.seal(DEFINITIONS);
        let snapshot = database.seal("DELETE FROM t WHERE id BETWEEN 3000 AND 9000 OR id % 7 = 0");
        let table = snapshot.find_table("t");
        assert_eq!(
            table.list_indexed_keys(&snapshot).unwrap(),
            ["id", "code", "token"]
        );
        for column_names in [
            &["id", "name"][..],
            &["token", "price", "code"],
            &["id", "code", "token"],
        ] {
            let selections = [TableSelection {
                table: &table,
                name: "keyed".into(),
                column_names: &Vec::from_iter(column_names.iter().map(|name| name.to_string())),
                row_groups: list_row_groups(&snapshot, "t")
                    .into_iter()
                    .skip(1)
                    .step_by(2)
                    .collect(),
                keeps_index: true,
            }];
            attach_slice(&database, &snapshot, &selections);
            let (select_list, mut found_count) = (column_names.join(", "), 0);
            for id in (0..21_000).step_by(997) {
                let keys = [
                    ("id", id.to_string()),
                    ("code", format!("'code {id}'")),
                    ("token", format!("md5('{id}')::UUID")),
                ];
                for (name, value) in keys.iter().filter(|(name, _)| column_names.contains(name)) {
                    let condition = format!("{name} = {value}");
                    let row = compare_query(&database, &selections[0], &select_list, &condition);
                    if !row.is_empty() {
                        found_count += 1;
                        let sql = format!(
                            "EXPLAIN ANALYZE SELECT {select_list} FROM slice.keyed WHERE {condition}"
                        );
                        let plan = database.query::<2>(&sql).concat().concat();
                        assert!(plan.contains("Index Scan"), "{version}: {plan}");
                    }
                }
            }
            assert!(found_count > 0);
        }
    }
}

#[test]
fn slice_keeps_rowid_gaps() {
    let database = Database::create("v2.0.0", 16_384);
    database.seal("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t FROM range(20000)");
    let snapshot = database.seal("DELETE FROM t WHERE id BETWEEN 2000 AND 9000");
    let row_groups = list_row_groups(&snapshot, "t");
    assert!(
        row_groups
            .windows(2)
            .any(|pair| pair[0].first_row_id + pair[0].row_count < pair[1].first_row_id)
    );
    check_whole_slice(&database, &snapshot, "t");
}

#[test]
fn unsupported_selections_are_refused() {
    let database = Database::create("v2.0.0", 262_144);
    let snapshot = database.seal(
        "CREATE TABLE t (id BIGINT, shape GEOMETRY, doubled AS (id * 2));
        INSERT INTO t SELECT i, 'POINT (1 2)' FROM range(200000) r(i)",
    );
    let (table, row_groups) = (snapshot.find_table("t"), list_row_groups(&snapshot, "t"));
    let write_slice = |column_name: &str, row_groups: &[RowGroup], max_bytes| {
        let selection = TableSelection {
            table: &table,
            name: "t".into(),
            column_names: &[column_name.to_owned()],
            row_groups: row_groups.to_vec(),
            keeps_index: false,
        };
        let slice = Slice::write(&snapshot, &snapshot.header_pages, &[selection], max_bytes);
        slice.err().map_or(String::new(), |error| error.to_string())
    };
    assert_eq!(write_slice("id", &row_groups, MAX_SLICE_BYTES), "");
    assert!(write_slice("shape", &row_groups, MAX_SLICE_BYTES).contains("GEOMETRY"));
    assert!(write_slice("doubled", &row_groups, MAX_SLICE_BYTES).contains("no stored column"));
    assert!(write_slice("id", &row_groups, 8192).contains("exceeds 8192 bytes"));
    let repeated = [row_groups[1].clone(), row_groups[1].clone()];
    assert!(write_slice("id", &repeated, MAX_SLICE_BYTES).contains("repeated"));
}
