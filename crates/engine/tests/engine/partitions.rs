use arrow::array::{ArrayRef, Int64Array};

use super::*;

const SETUP: &str = "CREATE SCHEMA s; CREATE SEQUENCE s.serial; CREATE TYPE mood AS ENUM ('sad', 'ok');
    CREATE TABLE t (id INTEGER NOT NULL, amount INTEGER DEFAULT 7 CHECK (amount < 900), label VARCHAR COLLATE nocase,
        tags INTEGER[], mood mood DEFAULT 'ok', twice INTEGER AS (id * 2));
    COMMENT ON TABLE t IS 'it''s a table'; COMMENT ON COLUMN t.amount IS 'a column';
    CREATE VIEW dependent AS SELECT id, amount FROM t WHERE label = 'A';
    CREATE TABLE source AS SELECT range::INTEGER * 3 AS id, range::INTEGER AS amount FROM range(20)";

/// In each, `#` stands for a random number and `?` for a parameter.
const STATEMENTS: &[&str] = &[
    "INSERT INTO t (id, label) SELECT range + #, chr(65 + 32 * (range % 2)::INTEGER) FROM range(6)",
    "INSERT INTO t (id, amount, tags) VALUES (#, #, [1]), (#, #, NULL), (#, DEFAULT, []) RETURNING id, twice, mood",
    "INSERT INTO main.\"T\" BY NAME SELECT id + 1 AS id FROM t WHERE id % 9 = # % 9",
    "WITH t AS (SELECT ? AS id) INSERT INTO t (id) FROM t",
    "INSERT INTO t (id, amount) VALUES (#, 1000)",
    "INSERT INTO t (id) VALUES (NULL)",
    "UPDATE t SET amount = amount + 1, tags = list_append(tags, #) WHERE id % 3 = # % 3",
    "UPDATE t SET amount = amount * 20 WHERE id < #",
    "UPDATE t x SET amount = DEFAULT, label = 'a' WHERE x.amount IS DISTINCT FROM # AND id > # RETURNING *",
    "UPDATE t SET amount = source.amount FROM source WHERE t.id = source.id AND t.id > #",
    "UPDATE t SET amount = (SELECT sum(amount) FROM t) % 97 WHERE amount IS DISTINCT FROM ? -- comment",
    "UPDATE t SET amount = (SELECT count(*) FROM dependent d WHERE d.amount < t.amount), tags = [#] RETURNING id, amount",
    "WITH top AS (SELECT max(id) - ? AS id FROM t) UPDATE t SET id = t.id - ? FROM top WHERE t.id > top.id",
    "DELETE FROM t WHERE id < # / 2",
    "DELETE FROM freight.main.t WHERE label = 'a' AND id = ? RETURNING t.id, label",
    "DELETE FROM t WHERE amount > (SELECT avg(amount) FROM t)",
    "DELETE FROM t AS a USING t AS b WHERE a.id = b.id + 1 AND a.id > # RETURNING a.id",
    "DELETE FROM t USING source WHERE t.id = source.id AND source.amount > # / 3;",
    "MERGE INTO t USING source s ON t.id = s.id WHEN MATCHED AND t.amount > # THEN DELETE
        WHEN MATCHED THEN UPDATE SET amount = s.amount WHEN NOT MATCHED AND s.id < # THEN INSERT (id) VALUES (s.id) RETURNING merge_action, id",
    "MERGE INTO t AS x USING (SELECT DISTINCT id + ? AS id FROM t WHERE id < 30) USING (id) WHEN NOT MATCHED THEN INSERT BY NAME",
    "MERGE INTO t USING source a JOIN source b ON a.id = b.amount ON t.id = CASE WHEN a.id > 3 THEN b.id END WHEN MATCHED THEN UPDATE SET amount = #",
    "MERGE INTO t USING source ON t.id = source.id WHEN NOT MATCHED BY SOURCE AND t.id > # + 20 THEN DELETE",
    "ALTER TABLE t ADD COLUMN extra INTEGER DEFAULT #",
    "ALTER TABLE t ADD COLUMN extra VARCHAR NOT NULL DEFAULT 'x'",
    "ALTER TABLE t DROP COLUMN IF EXISTS extra",
    "ALTER TABLE t ALTER extra TYPE BIGINT USING id + #",
    "ALTER TABLE t ALTER amount SET DEFAULT #",
    "ALTER TABLE t ALTER label SET NOT NULL; ALTER TABLE t ALTER label DROP NOT NULL",
    "ALTER TABLE t RENAME tags TO renamed; UPDATE t SET renamed = [#] WHERE id = #; ALTER TABLE t RENAME renamed TO tags",
    "ALTER TABLE t RENAME TO u; DELETE FROM u WHERE id = #; ALTER TABLE u RENAME TO t",
    "COMMENT ON TABLE t IS '#'; COMMENT ON COLUMN main.t.label IS '#'",
    "INSERT INTO t (id) VALUES (#), (#); DELETE FROM t WHERE id = (SELECT min(id) FROM t); UPDATE t SET amount = (SELECT count(*) FROM t) % 50 WHERE id > #",
    "CREATE TABLE t (id INTEGER)",
    "CREATE TABLE IF NOT EXISTS t (id INTEGER)",
    "ANALYZE t",
];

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
            for sql in self.connection.split(script).await? {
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

    async fn list_partitions(&mut self) -> String {
        self.run("SELECT table_name FROM duckdb_tables() WHERE contains(table_name, '_partition_') ORDER BY 1").await.unwrap().replace(PARTITION_INFIX, ".")
    }
}

async fn compare_with_plain_table(seed: u64) -> usize {
    let mut random = Random(seed);
    let (mut plain, mut partitioned) = (Fixture::start(SETUP).await, Fixture::start(SETUP).await);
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
            4 => drop(partitioned.connection.checkpoint().await.unwrap()),
            5 if step > 100 => drop(
                partitioned
                    .run("ALTER TABLE t RESET (partition_max_rows)")
                    .await
                    .unwrap(),
            ),
            _ => drop(partitioned.connection.roll_partitions().await.unwrap()),
        }
        let template = match random.draw(100) {
            0 => "TRUNCATE t",
            1..25 => STATEMENTS[0],
            _ => STATEMENTS[random.draw(STATEMENTS.len())],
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
            "base table",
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
