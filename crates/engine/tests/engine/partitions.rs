use arrow::array::{ArrayRef, Int64Array};

use super::*;

const SETUP: &str = include_str!("../../../../tests/data/partition_setup.sql");

/// One script on each line. `#` stands for a random number and `?` for a parameter.
const STATEMENTS: &str = include_str!("../../../../tests/data/partition_statements.txt");

const OBSERVATIONS: [&str; 3] = [
    "SELECT typeof(t), t::VARCHAR FROM t",
    "FROM dependent",
    "SELECT comment FROM (SELECT table_name, comment FROM duckdb_tables() UNION ALL SELECT view_name, comment FROM duckdb_views()
        UNION ALL SELECT table_name, column_name || comment FROM duckdb_columns()) WHERE table_name = 't'",
];

struct Random(u64);

impl Random {
    fn draw(&mut self, bound: usize) -> usize {
        self.0 = self
            .0
            .wrapping_mul(6364136223846793005)
            .wrapping_add(1442695040888963407);
        (self.0 >> 33) as usize % bound
    }
}

impl Fixture {
    /// Runs `script` in one transaction, and returns its row counts and sorted rows, or its error.
    async fn run_script(
        &mut self,
        script: &str,
        parameters: Option<RecordBatch>,
    ) -> EngineResult<Vec<String>> {
        self.connection.begin().await?;
        let run = async {
            let mut results = Vec::new();
            for ScriptStatement { sql, .. } in self.connection.split(script).await? {
                results.push(
                    self.connection
                        .execute(&sql, parameters.clone())
                        .await?
                        .changed_row_count
                        .to_string(),
                );
                let mut rows = self.fetch_rows().await?;
                rows.sort();
                results.extend(rows);
            }
            self.connection.commit().await.map(|()| results)
        };
        let result = run.await;
        self.connection.rollback().await?;
        result
    }

    async fn compact_partitions(
        &mut self,
        max_partition_count: u64,
        row_count: u64,
    ) -> Option<u64> {
        let name = TableName::new("freight", "main", "t");
        self.connection
            .compact_partitions(&name, max_partition_count, row_count)
            .await
            .unwrap()
    }

    async fn list_partitions(&mut self) -> String {
        self.run("SELECT table_name FROM duckdb_tables() WHERE contains(table_name, '_partition_') ORDER BY 1").await.unwrap().replace(PARTITION_INFIX, ".")
    }
}

async fn compare_with_plain_table(seed: u64) -> usize {
    let mut random = Random(seed);
    let (mut plain, mut partitioned) = (Fixture::start(SETUP).await, Fixture::start(SETUP).await);
    let statements = Vec::from_iter(STATEMENTS.lines());
    let mut max_partition_count = 0;
    for step in 0..150 {
        match random.draw(40) {
            choice if choice < 3 || step == 0 => drop(
                partitioned
                    .run("ALTER TABLE t SET (partition_max_rows = 4)")
                    .await
                    .unwrap(),
            ),
            3 => partitioned = partitioned.restart(EngineOptions::default()).await,
            4 => drop(
                partitioned
                    .connection
                    .checkpoint(VacuumMode::Run)
                    .await
                    .unwrap(),
            ),
            5 if step > 100 => drop(
                partitioned
                    .run("ALTER TABLE t RESET (partition_max_rows)")
                    .await
                    .unwrap(),
            ),
            6..12 => drop(partitioned.compact_partitions(3, 3).await),
            _ => drop(partitioned.connection.roll_partitions().await.unwrap()),
        }
        let template = match random.draw(100) {
            0 => "TRUNCATE t",
            1..25 => statements[0],
            _ => statements[random.draw(statements.len())],
        };
        let script: String = template
            .chars()
            .map(|character| {
                if character == '#' {
                    random.draw(60).to_string()
                } else {
                    character.to_string()
                }
            })
            .collect();
        let columns = script.matches('?').map(|name| {
            (
                name,
                Arc::new(Int64Array::from_iter_values(
                    [0; 2].map(|_| random.draw(9) as i64),
                )) as ArrayRef,
            )
        });
        let parameters = RecordBatch::try_from_iter(columns).ok();
        for (sql, parameters) in [(script.as_str(), parameters)]
            .into_iter()
            .chain(OBSERVATIONS.map(|sql| (sql, None)))
        {
            let (expected, actual) = tokio::join!(
                plain.run_script(sql, parameters.clone()),
                partitioned.run_script(sql, parameters.clone())
            );
            let get_kind =
                |result: &EngineResult<Vec<String>>| result.clone().map_err(|error| error.kind);
            assert!(
                get_kind(&actual) == get_kind(&expected),
                "seed {seed}, step {step}: {script}\n{sql}\nactual {actual:?}\nexpected {expected:?}"
            );
        }
        max_partition_count =
            max_partition_count.max(partitioned.list_partitions().await.split(';').count());
    }
    max_partition_count
}

/// `PARTITION_SEED_COUNT` makes the run longer.
#[tokio::test]
async fn random_statements_give_the_results_of_a_plain_table() {
    let seed_count =
        std::env::var("PARTITION_SEED_COUNT").map_or(2, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        assert!(
            compare_with_plain_table(seed).await >= 3,
            "seed {seed} never had three partitions"
        );
    }
}

async fn start_with_three_partitions() -> Fixture {
    let mut fixture = Fixture::start(SETUP).await;
    fixture
        .run("ALTER TABLE t SET (partition_max_rows = 10)")
        .await
        .unwrap();
    for start in [0, 10] {
        fixture
            .run(&format!(
                "INSERT INTO t (id) FROM range({start}, {start} + 10)"
            ))
            .await
            .unwrap();
        assert_eq!(fixture.connection.roll_partitions().await, Ok(1));
    }
    assert_eq!(fixture.list_partitions().await, "t.1;t.2;t.3");
    fixture
}

#[tokio::test]
async fn the_gateway_sees_one_table() {
    let mut fixture = start_with_three_partitions().await;
    let name = TableName::new("freight", "main", "t");
    assert_eq!(fixture.describe("T").await.definition.name, name);
    let analysis = fixture
        .connection
        .analyze("DELETE FROM t WHERE id IN (SELECT id FROM dependent)")
        .await
        .unwrap()
        .analysis;
    assert_eq!(
        (analysis.kind, analysis.written_tables, analysis.read_tables),
        (
            StatementKind::Modify,
            vec![name.clone()],
            vec![name.clone()]
        )
    );
    let batch =
        RecordBatch::try_from_iter([("id", Arc::new(Int64Array::from(vec![20])) as ArrayRef)])
            .unwrap();
    fixture
        .connection
        .append(&name, vec![batch.clone()])
        .await
        .unwrap();
    assert_eq!(
        fixture
            .run("SELECT id, amount FROM t__pagelayer_partition_3")
            .await
            .unwrap(),
        "20,7"
    );

    fixture.run("DELETE FROM t WHERE id < 15").await.unwrap();
    assert_eq!(fixture.list_partitions().await, "t.2;t.3");
    fixture
        .connection
        .create_table(&name.to_reference(), batch.schema(), CreateMode::Replace)
        .await
        .unwrap();
    assert_eq!(fixture.list_partitions().await, "");
}

#[tokio::test]
async fn merges_keep_the_order_and_move_few_rows() {
    let mut fixture = Fixture::start("CREATE TABLE t (id BIGINT)").await;
    fixture
        .run("ALTER TABLE t SET (partition_max_rows = 10)")
        .await
        .unwrap();
    let mut moved_count = 0;
    for start in (0..1000).step_by(10) {
        fixture
            .run(&format!("INSERT INTO t FROM range({start}, {start} + 10)"))
            .await
            .unwrap();
        assert_eq!(fixture.connection.roll_partitions().await, Ok(1));
        while let Some(row_count) = fixture.compact_partitions(16, 6).await {
            moved_count += row_count;
        }
    }
    let tables = fixture.connection.list_tables().await.unwrap();
    assert_eq!((tables.len(), tables[0].partition_count), (1, 16));
    assert!(moved_count <= 1000, "{moved_count}");
    let expected = Vec::from_iter((0..1000).map(|id| id.to_string())).join(";");
    assert_eq!(fixture.run("FROM t").await.unwrap(), expected);
}

#[tokio::test]
async fn a_table_can_be_swapped_replaced_and_dropped() {
    let mut fixture = start_with_three_partitions().await;
    let swap = "CREATE TABLE new AS SELECT id FROM t WHERE id < 5; ALTER TABLE t RENAME TO old; ALTER TABLE new RENAME TO t;
        ALTER TABLE t SET (partition_max_rows = 100); CREATE OR REPLACE TABLE old AS SELECT id FROM old WHERE id > 17";
    fixture.run_script(swap, None).await.unwrap();
    assert_eq!(fixture.list_partitions().await, "t_2.1");
    assert_eq!(
        fixture.run("FROM t UNION ALL FROM old").await.unwrap(),
        "0;1;2;3;4;18;19"
    );
    fixture
        .run_script("DROP TABLE t; CREATE VIEW t AS SELECT 1; DROP VIEW t", None)
        .await
        .unwrap();
    assert_eq!(fixture.list_partitions().await, "");

    let script = "CREATE TABLE s.t (id BIGINT DEFAULT nextval('s.serial'), a INTEGER); INSERT INTO s.t (a) VALUES (1);
        ALTER TABLE s.t SET (partition_max_rows = 1); SET search_path = 'main,s';
        MERGE INTO t USING (VALUES (1), (2)) v (a) USING (a) WHEN NOT MATCHED THEN INSERT (a) VALUES (v.a); FROM t";
    assert!(
        fixture
            .run_script(script, None)
            .await
            .unwrap()
            .ends_with(&["1,1".to_owned(), "2,2".to_owned()])
    );
    fixture
        .run_script(
            "DROP SCHEMA s CASCADE; CREATE SCHEMA s; CREATE VIEW s.t AS SELECT 1; DROP VIEW s.t",
            None,
        )
        .await
        .unwrap();
    assert_eq!(fixture.connection.roll_partitions().await, Ok(0));
}

#[tokio::test]
async fn what_cannot_be_equivalent_is_refused() {
    let mut fixture = start_with_three_partitions().await;
    fixture
        .run("CREATE TABLE keyed (id INTEGER PRIMARY KEY)")
        .await
        .unwrap();
    for (sql, expected) in [
        (
            "ALTER TABLE keyed SET (partition_max_rows = 5)",
            "has a key",
        ),
        (
            "ALTER TABLE dependent SET (partition_max_rows = 5)",
            "does not exist",
        ),
        (
            "ALTER TABLE t SET (partition_max_rows = 0)",
            "positive integer",
        ),
        ("ALTER TABLE t ADD PRIMARY KEY (id)", "cannot have a key"),
        ("CREATE UNIQUE INDEX i ON t (id)", "cannot have an index"),
        ("DROP VIEW t", "not a view"),
        ("CREATE OR REPLACE VIEW t AS SELECT 1", "not a view"),
        ("ALTER VIEW t RENAME TO u", "not a view"),
        ("DELETE FROM t WHERE rowid = 1", "no rowid"),
        (
            "DELETE FROM t WHERE id IN (SELECT id FROM source WHERE random() < 0.5)",
            "volatile",
        ),
        (
            "DELETE FROM t WHERE id IN (SELECT id FROM t USING SAMPLE 3)",
            "sample",
        ),
        (
            "WITH gone AS (DELETE FROM t RETURNING id) FROM gone",
            "a WITH clause cannot write to it",
        ),
        ("DELETE FROM t__pagelayer_partition_1", "protected"),
        ("DELETE FROM 't__pagelayer_partition_1'", "protected"),
        ("DROP TABLE t__pagelayer_partition_3", "protected"),
    ] {
        let message = fixture.run(sql).await.expect_err(sql).message;
        assert!(message.contains(expected), "{sql}: {message}");
    }
    fixture
        .run("UPDATE t SET label = uuid() WHERE id >= (SELECT min(id) FROM t)")
        .await
        .unwrap();
    assert_eq!(
        fixture
            .run("SELECT count(DISTINCT label) FROM t")
            .await
            .unwrap(),
        "20"
    );
}

/// Combines each source with each form of write, on partitions of several vectors.
#[tokio::test]
async fn a_write_never_reads_its_own_changes() {
    let setup = "CREATE TABLE t AS SELECT range AS id, 0 AS amount FROM range(3000); CREATE VIEW v AS FROM t;
        CREATE MACRO rows_of(name) AS TABLE FROM query_table(name)";
    let (mut plain, mut partitioned) = (Fixture::start(setup).await, Fixture::start(setup).await);
    partitioned
        .run("ALTER TABLE t SET (partition_max_rows = 3000)")
        .await
        .unwrap();
    let sources = [
        "t",
        "v",
        "rows_of('t')",
        "query('FROM t')",
        "(FROM t WHERE id % 2 = 0)",
        "(FROM t ORDER BY id)",
    ];
    let writes = [
        "INSERT INTO t SELECT id + 10000, amount FROM SOURCE",
        "WITH s AS (FROM SOURCE) INSERT INTO t BY NAME SELECT id + 10000 AS id FROM s",
        "INSERT INTO t SELECT id + 10000, (SELECT count(*) FROM t) FROM SOURCE",
        "UPDATE t SET amount = s.id + s.amount FROM SOURCE s WHERE t.id = s.id + 3000",
        "DELETE FROM t WHERE id - 3000 IN (SELECT id FROM SOURCE) OR id < 10",
        "MERGE INTO t USING SOURCE s ON t.id = s.id + 3000 WHEN NOT MATCHED THEN INSERT VALUES (s.id + 3000, 1)",
    ];
    for (source, write) in sources
        .iter()
        .flat_map(|source| writes.map(|write| (source, write)))
    {
        for suffix in ["", " RETURNING t.id"] {
            let sql = write.replace("SOURCE", source) + suffix;
            let mut results = Vec::new();
            for fixture in [&mut plain, &mut partitioned] {
                fixture.connection.begin().await.unwrap();
                fixture
                    .run("INSERT INTO t SELECT range, 1 FROM range(3000, 6000)")
                    .await
                    .unwrap();
                let row_count = fixture
                    .connection
                    .execute(&sql, None)
                    .await
                    .unwrap()
                    .changed_row_count;
                let checksum = fixture
                    .run("SELECT count(*), sum(hash(id, amount))::VARCHAR FROM t")
                    .await;
                results.push((row_count, checksum.unwrap()));
                fixture.connection.rollback().await.unwrap();
            }
            assert_eq!(results[0], results[1], "{sql}");
        }
    }
    partitioned
        .run("INSERT INTO t SELECT id + 3000, 0 FROM t RETURNING id")
        .await
        .unwrap();
    let is_ordered = "SELECT list(id) = range(6000) FROM (SELECT id FROM t LIMIT 10000)";
    assert_eq!(partitioned.run(is_ordered).await.unwrap(), "true");
    // Larger than the buffers between DuckDB's pipelines.
    partitioned
        .run("INSERT INTO t SELECT range, 0 FROM range(6000, 400000)")
        .await
        .unwrap();
    assert_eq!(partitioned.connection.roll_partitions().await, Ok(1));
    let execution = partitioned
        .connection
        .execute("INSERT INTO t FROM t RETURNING id", None)
        .await;
    assert_eq!(execution.unwrap().changed_row_count, 400_000);
    let plan = partitioned
        .run("EXPLAIN DELETE FROM t WHERE id = 3001")
        .await
        .unwrap();
    assert!(plan.to_lowercase().contains("delete"), "{plan}");
}

#[tokio::test]
async fn a_trigger_may_not_use_a_partitioned_table() {
    let mut fixture = start_with_three_partitions().await;
    fixture
        .run("CREATE TABLE other (id INTEGER)")
        .await
        .unwrap();
    for body in [
        "DELETE FROM t",
        "UPDATE other SET id = (SELECT max(id) FROM dependent)",
    ] {
        let sql = format!("CREATE TRIGGER g AFTER INSERT ON source FOR EACH STATEMENT {body}");
        let error = fixture.run(&sql).await.unwrap_err();
        assert!(
            error.message.starts_with("table t is partitioned"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_partitioned_table_keeps_its_types_and_survives_cascade() {
    let mut fixture = Fixture::start(
        "CREATE SCHEMA s; CREATE TYPE s.code AS INTEGER; CREATE TYPE mood AS ENUM('a', 'b, c'); CREATE SEQUENCE ids;
         CREATE TABLE t (id BIGINT, code s.code NOT NULL, moods mood[], JSON STRUCT(JSON JSON[]), text JSON);
         CREATE TYPE main.\"json\" AS BOOLEAN; INSERT INTO t (id, code) VALUES (1, 1);
         CREATE TABLE serial (id BIGINT DEFAULT nextval('ids'))",
    )
    .await;
    for sql in [
        "ALTER TABLE t SET (partition_max_rows = 1)",
        "ALTER TABLE serial SET (partition_max_rows = 1)",
        "INSERT INTO serial DEFAULT VALUES",
        "INSERT INTO t (id, code, moods) VALUES (2, 2, ['b, c'])",
        // Drops the partition that CREATE TABLE made.
        "DELETE FROM t WHERE id = 1",
    ] {
        fixture.run(sql).await.unwrap();
    }
    for (sql, expected_message) in [
        ("DROP TYPE s.code", "Dependency Error"),
        ("DROP TYPE mood", "Dependency Error"),
        ("DROP TYPE mood CASCADE", "table t is partitioned"),
        ("DROP SEQUENCE ids CASCADE", "table serial is partitioned"),
        ("DROP SCHEMA s CASCADE", "table t is partitioned"),
    ] {
        let error = fixture.run(sql).await.unwrap_err();
        assert!(error.message.contains(expected_message), "{sql}: {error}");
    }
    let sql = "SELECT code, typeof(JSON), typeof(text), serial.id FROM t, serial";
    let expected_row = "2,STRUCT(\"JSON\" JSON[]),JSON,1";
    assert_eq!(fixture.run(sql).await.unwrap(), expected_row);
    for sql in ["DROP TABLE t CASCADE", "DROP TYPE mood"] {
        fixture.run(sql).await.unwrap();
    }
}
