//! Cases in which a simpler identity of a row group would be wrong or unstable.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagelayer_duckdb_format::*;

use crate::database::{Database, STORAGE_VERSIONS, Snapshot};
use crate::slices::check_whole_slice;

const CREATE_TABLE: &str = "CREATE TABLE t AS SELECT i AS a, i * 3 AS b FROM range(8192) r(i)";

/// One database for storage version 2.0, and one for 1.5.
fn create_databases() -> impl Iterator<Item = Database> {
    STORAGE_VERSIONS[..2]
        .iter()
        .map(|version| Database::create(version, 16_384))
}

fn list_fingerprints(snapshot: &Snapshot, columns: &[&str]) -> Vec<Fingerprint> {
    let layout = snapshot.read_layout("t", columns).unwrap();
    (0..layout.row_groups.len())
        .map(|index| layout.get_row_group_fingerprint(index))
        .collect()
}

/// Of the first column in the first row group.
fn read_first_segment(snapshot: &Snapshot) -> (Pointer, Segment) {
    let table = snapshot.find_table("t");
    let mut reader = RowGroupReader::open(snapshot, &table).unwrap();
    let pointer = reader.read_next().unwrap().unwrap().columns[0];
    (
        pointer,
        read_segments(snapshot, pointer, &table.columns[0].column_type)
            .unwrap()
            .remove(0),
    )
}

#[test]
fn recurring_pointers_and_block_ids_do_not_hide_an_update() {
    for database in create_databases() {
        database.run("SET force_compression = 'uncompressed'; CREATE TABLE t AS SELECT i AS a FROM range(1000) r(i)");
        let snapshots =
            Vec::from_iter((1..9).map(|value| {
                database.seal(&format!("UPDATE t SET a = {value} WHERE rowid = 500"))
            }));
        let mut recurrence_count = 0;
        for (index, new) in snapshots.iter().enumerate() {
            for old in &snapshots[..index] {
                let [old_location, new_location] = [old, new]
                    .map(read_first_segment)
                    .map(|(pointer, segment)| (pointer, segment.block_id));
                recurrence_count += usize::from(old_location == new_location);
                let changed = new.list_changed_blocks(old);
                let old_list = RowGroupList::read(old, &old.find_table("t"), None).unwrap();
                let old_column = ColumnLayout::read(old, &old_list, "a", None).unwrap();
                let list =
                    RowGroupList::read(new, &new.find_table("t"), Some((&old_list, &changed)))
                        .unwrap();
                let column =
                    ColumnLayout::read(new, &list, "a", Some((&old_column, &changed))).unwrap();
                assert_ne!(column.digest, old_column.digest);
            }
        }
        assert!(recurrence_count > 0);
    }
}

#[test]
fn update_that_keeps_the_duckdb_checksum_changes_the_fingerprint() {
    for database in create_databases() {
        let old = database.seal("SET force_compression = 'uncompressed'; CREATE TABLE t AS SELECT i AS a FROM range(2047) r(i)");
        let new = database.seal("UPDATE t SET a = 30 - a WHERE a IN (10, 20)");
        let [old_block, new_block] = [&old, &new].map(|snapshot| {
            &snapshot.blocks[read_first_segment(snapshot).1.block_id.unwrap() as usize]
        });
        assert!(has_valid_checksum(old_block) && old_block[..8] == new_block[..8]);
        assert_ne!(old.get_digest("a"), new.get_digest("a"));
    }
}

/// The two files differ only in a data block or an overflow block, and in no metadata of the column.
#[test]
fn block_content_is_part_of_the_fingerprint() {
    for value in [
        "if(i = 50, {}, i)",
        "repeat('x', if(i = 50, 40000, 1)) || if(i = 50, {}, 0)",
    ] {
        let [old, new] = ["1", "2"].map(|digit| {
            let value = value.replace("{}", digit);
            Database::create("v2.0.0", 16_384).seal(&format!("SET force_compression = 'uncompressed'; CREATE TABLE t AS SELECT {value} AS a FROM range(99) r(i)"))
        });
        let (_, segment) = read_first_segment(&new);
        let block_id = segment
            .overflow_block_ids
            .last()
            .or(segment.block_id.as_ref());
        let changed = ChangedBlocks::from_iter([u64::from(*block_id.unwrap())]);
        let list = RowGroupList::read(&old, &old.find_table("t"), None).unwrap();
        let old_column = ColumnLayout::read(&old, &list, "a", None).unwrap();
        let column = ColumnLayout::read(&new, &list, "a", Some((&old_column, &changed))).unwrap();
        assert_ne!(column.digest, old_column.digest);
    }
}

#[test]
fn each_deletion_changes_only_its_row_group() {
    for database in create_databases() {
        let mut old = list_fingerprints(&database.seal(CREATE_TABLE), &["a"]);
        for condition in ["a = 2050", "a = 2051", "a BETWEEN 2100 AND 2500"] {
            let new = list_fingerprints(
                &database.seal(&format!("DELETE FROM t WHERE {condition}")),
                &["a"],
            );
            assert_eq!(
                Vec::from_iter(old.iter().zip(&new).map(|(old, new)| old == new)),
                [true, false, true, true]
            );
            old = new;
        }
    }
}

#[test]
fn files_with_equal_pointers_and_other_metadata_differ() {
    let delete = format!("{CREATE_TABLE}; CHECKPOINT; DELETE FROM t WHERE");
    for (prefix, suffixes, columns) in [
        (&*delete, ["a = 1", "a = 2"], &[][..]),
        (&delete, ["a // 2048 = 0", "a // 2048 = 1"], &["a"]),
        (
            "CREATE TABLE t AS SELECT 1 AS a FROM",
            ["range(5)", "range(6)"],
            &[],
        ),
        ("CREATE TABLE t AS SELECT a:", ["1", "2"], &["a"]),
        (
            "CREATE TABLE t AS SELECT a:",
            ["1.25::DECIMAL(9, 2)", "0.125::DECIMAL(9, 3)"],
            &["a"],
        ),
    ] {
        let [old, new] = suffixes
            .map(|suffix| Database::create("v2.0.0", 16_384).seal(&format!("{prefix} {suffix}")));
        let (table, changed) = (new.find_table("t"), new.list_changed_blocks(&old));
        assert_eq!(old.find_table("t").pointer, table.pointer);
        assert_ne!(
            list_fingerprints(&old, columns)[0],
            list_fingerprints(&new, columns)[0],
            "{suffixes:?}"
        );

        let old_list = RowGroupList::read(&old, &old.find_table("t"), None).unwrap();
        let old_column = ColumnLayout::read(&old, &old_list, "a", None).unwrap();
        let list = RowGroupList::read(&new, &table, Some((&old_list, &changed))).unwrap();
        let column = ColumnLayout::read(&new, &list, "a", Some((&old_column, &changed))).unwrap();
        assert_eq!(
            TableLayout::new(table, &list, vec![column]).get_digest(),
            new.get_digest("a"),
            "{suffixes:?}"
        );
    }
}

#[test]
fn redefining_a_column_changes_its_digest() {
    for database in create_databases() {
        let statements = [
            CREATE_TABLE,
            "ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME c TO b",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a BIGINT DEFAULT 125",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a BIGINT DEFAULT 126",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a DECIMAL(18, 2) DEFAULT 1.25",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a DECIMAL(18, 3) DEFAULT 0.125",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a ENUM('x', 'y') DEFAULT 'x'",
            "ALTER TABLE t DROP a; ALTER TABLE t ADD a ENUM('y', 'x') DEFAULT 'y'",
        ];
        let digests = BTreeSet::from(statements.map(|sql| database.seal(sql).get_digest("a")));
        assert_eq!(digests.len(), statements.len());
    }
}

#[test]
fn vacuum_keeps_fingerprints_and_rowids_follow_the_snapshot() {
    let mut first_row_ids = Vec::new();
    for database in create_databases() {
        let old = database.seal(CREATE_TABLE);
        let new = database.seal("DELETE FROM t WHERE a < 2048");
        assert_eq!(
            list_fingerprints(&old, &["a", "b"])[1..],
            list_fingerprints(&new, &["a", "b"])
        );
        let row_groups = new.read_layout("t", &[]).unwrap().row_groups;
        assert_eq!(
            Vec::from_iter(
                row_groups
                    .iter()
                    .map(|group| [group.first_row_id.to_string()])
            ),
            database.query("SELECT rowid FROM snapshot.t WHERE a % 2048 = 0")
        );
        first_row_ids.push(row_groups[0].first_row_id);
    }
    assert_eq!(first_row_ids, [2048, 0]);
}

#[test]
fn unchanged_row_groups_keep_their_fingerprints_when_their_metadata_moves() {
    for database in create_databases() {
        let columns = ["a", "s", "l"];
        let old = database.seal("CREATE TABLE t AS SELECT nullif(i, 7) AS a, i AS b, nullif('a long text ' || i, 'a long text 9') AS s, [i] AS l FROM range(8192) r(i)");
        let mut has_moved = false;
        for sql in [
            "INSERT INTO t FROM t LIMIT 10",
            "UPDATE t SET b = b + 1",
            "ALTER TABLE t ADD c INTEGER",
            "SET experimental_metadata_reuse = false; INSERT INTO t FROM t LIMIT 10",
        ] {
            let new = database.seal(sql);
            assert_eq!(
                list_fingerprints(&new, &columns)[..4],
                list_fingerprints(&old, &columns),
                "{sql}"
            );
            has_moved |= read_first_segment(&new).0 != read_first_segment(&old).0;
            database.reopen();
        }
        assert!(has_moved);
    }
}

#[test]
fn update_reads_only_what_depends_on_a_changed_block() {
    let database = Database::create("v2.0.0", 16_384);
    let old = database.seal("CREATE TABLE t AS SELECT hash(i) AS a FROM range(2048 * 600) r(i)");
    let old_list = RowGroupList::read(&old, &old.find_table("t"), None).unwrap();
    old.read_count.take();
    let old_column = ColumnLayout::read(&old, &old_list, "a", None).unwrap();
    let full_read_count = old.read_count.take();

    // A checkpoint can rewrite any metadata block that has a free part.
    let new = database.seal("CREATE TABLE other AS FROM range(9)");
    let table = new.find_table("t");
    let changed = ChangedBlocks::from_iter(
        FreeList::read(&new, &new.header)
            .unwrap()
            .metadata_block_ids,
    );
    let list = RowGroupList::read(&new, &table, Some((&old_list, &changed))).unwrap();
    let column = ColumnLayout::read(&new, &list, "a", Some((&old_column, &changed))).unwrap();
    assert!(Arc::ptr_eq(&list, &old_list) && Arc::ptr_eq(&column, &old_column));

    let new = database.seal("INSERT INTO t VALUES (1)");
    let changed = new.list_changed_blocks(&old);
    let list = RowGroupList::read(&new, &new.find_table("t"), Some((&old_list, &changed))).unwrap();
    new.read_count.take();
    let column = ColumnLayout::read(&new, &list, "a", Some((&old_column, &changed))).unwrap();
    assert!(column.chunks.iter().take(600).eq(old_column.chunks.iter()));
    assert!(
        new.read_count.get() < full_read_count / 4,
        "{:?} of {full_read_count}",
        new.read_count
    );
}

#[test]
fn updated_layout_of_many_row_groups_equals_a_new_one_and_shares_memory() {
    let database = Database::create("v2.0.0", 16_384);
    let mut old = database
        .seal("CREATE TABLE t AS SELECT i AS id, hash(i) % 9 AS a FROM range(2048 * 900) r(i)");
    let mut old_layout = old.read_layout("t", &["a"]).unwrap();
    for (sql, is_shared) in [
        ("INSERT INTO t VALUES (-1, 1)", true),
        ("DELETE FROM t WHERE id = 2048 * 300", true),
        ("DELETE FROM t WHERE id < 2048 * 3", false),
        (
            "UPDATE t SET a = 77 WHERE id IN (2048 * 258, 2048 * 600)",
            false,
        ),
        (
            "DELETE FROM t WHERE id BETWEEN 2048 * 100 AND 2048 * 400",
            false,
        ),
        (
            "UPDATE t SET a = 78 WHERE id IN (2048 * 99, 2048 * 600)",
            false,
        ),
        ("DELETE FROM t WHERE id = 2048 * 400 + 7", true),
    ] {
        let new = database.seal(sql);
        let (table, changed) = (new.find_table("t"), new.list_changed_blocks(&old));
        let list = RowGroupList::read(&new, &table, Some((&old_layout.list, &changed))).unwrap();
        let column =
            ColumnLayout::read(&new, &list, "a", Some((&old_layout.columns[0], &changed))).unwrap();
        let expected = new.read_layout("t", &["a"]).unwrap();
        assert_eq!(column.chunks, expected.columns[0].chunks, "{sql}");
        assert!(
            column
                .list_blocks(|index| index % 2 == 0)
                .eq(expected.columns[0].list_blocks(|index| index % 2 == 0))
        );
        let total_bytes = column.get_memory_bytes(None) + list.get_memory_bytes(None);
        let own_bytes = column.get_memory_bytes(Some(&old_layout.columns[0]))
            + list.get_memory_bytes(Some(&old_layout.list));
        assert!(
            !is_shared || own_bytes < total_bytes / 2,
            "{sql}: {own_bytes} of {total_bytes}"
        );
        (old, old_layout) = (new, TableLayout::new(table, &list, vec![column]));
        assert_eq!(old_layout.row_groups, expected.row_groups, "{sql}");
    }
    check_whole_slice(&database, &old, "t");
}

#[test]
fn generated_columns_do_not_shift_stored_ones() {
    for database in create_databases() {
        let snapshot = database.seal("CREATE TABLE t (g AS (a + 1), a INTEGER, h AS (a + 2), RowId BIGINT, n DATE); INSERT INTO t VALUES (-5, 70, NULL), (9, NULL, NULL)");
        let layout = snapshot.read_layout("T", &["rowid", "A", "n"]).unwrap();
        let bounds = layout
            .columns
            .iter()
            .map(|column| column.chunks[0].bounds.unwrap());
        assert_eq!(
            Vec::from_iter(bounds.map(|bounds| (bounds.min, bounds.max, bounds.may_have_null))),
            [(70, 70, true), (-5, 9, false), (i64::MAX, i64::MIN, true)]
        );
        assert!(layout.table.find_column("g").unwrap().is_generated);
        for name in ["g", "missing"] {
            assert!(matches!(
                snapshot.read_layout("t", &[name]),
                Err(FormatError::Unsupported(_))
            ));
        }
    }
}

#[test]
fn collations_and_enums_are_reported() {
    for database in create_databases() {
        let snapshot = database.seal(
            "CREATE TYPE mood AS ENUM ('b', 'a');
            CREATE TABLE declared (a VARCHAR, b VARCHAR COLLATE NOCASE, c mood);
            CREATE TABLE t AS SELECT *, [b] AS d, {'x': [c]} AS e FROM declared",
        );
        let table = snapshot.find_table("t");
        let types = table.columns.iter().map(|column| &column.column_type);
        assert_eq!(
            Vec::from_iter(
                types.map(|column_type| (column_type.has_collation, column_type.has_enum))
            ),
            [
                (false, false),
                (true, false),
                (false, true),
                (true, false),
                (false, true)
            ]
        );
    }
}

#[test]
fn unsupported_type_fails_only_its_column() {
    for database in create_databases() {
        let snapshot = database.seal(
            "CREATE TABLE t AS SELECT 'POINT(1 2)'::GEOMETRY AS g, i AS a FROM range(5000) r(i)",
        );
        assert_eq!(list_fingerprints(&snapshot, &["a"]).len(), 3);
        assert!(matches!(
            snapshot.read_layout("t", &["g"]),
            Err(FormatError::Unsupported(_))
        ));
    }
}

#[test]
fn common_prefix_ends_at_the_first_changed_row_group() {
    let database = Database::create("v2.0.0", 16_384);
    let mut old = database.seal("CREATE TABLE t AS SELECT i AS a FROM range(2048 * 40) r(i)");
    for (sql, common_count) in [
        ("UPDATE t SET a = 1 WHERE a = 0", 0),
        ("UPDATE t SET a = 1 WHERE a = 2048 * 17", 17),
        ("DELETE FROM t WHERE a = 2048 * 39", 39),
        ("INSERT INTO t FROM range(2048)", 40),
    ] {
        let new = database.seal(sql);
        let [mut old_reader, mut new_reader] = [&old, &new]
            .map(|snapshot| RowGroupReader::open(snapshot, &snapshot.find_table("t")).unwrap());
        old_reader.skip_common_prefix(&mut new_reader);
        for (reader, snapshot) in [(old_reader, &old), (new_reader, &new)] {
            let all = RowGroupReader::open(snapshot, &snapshot.find_table("t"))
                .unwrap()
                .iterate_until_error();
            assert_eq!(
                Vec::from_iter(reader.iterate_until_error()),
                Vec::from_iter(all.skip(common_count)),
                "{sql}"
            );
        }
        old = new;
    }
}
