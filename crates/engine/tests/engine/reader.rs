//! The generated queries of a query service, and their inputs.

use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{ReaderRequest, format_input_table};

use super::*;

async fn start_reader() -> (Fixture, Arc<EngineProcess>, ReaderConnection) {
    let fixture = Fixture::start("CREATE TABLE numbers AS FROM range(10000); CHECKPOINT").await;
    fixture.engine.kill();
    fixture.engine.wait_for_exit().await;
    let role = EngineRole::Service {
        files: EngineFiles {
            database_file: fixture.get_path("freight.duckdb"),
            spill_directory: fixture.get_path("spill"),
        },
        uses_direct_io: false,
        memory_ceiling_bytes: u64::MAX,
    };
    let engine = create_launcher(EngineOptions::default()).launch_engine(role);
    let process = engine.unwrap().open().await.unwrap();
    let connection = ReaderConnection::open(&process).await.unwrap();
    (fixture, process, connection)
}

async fn run_query(
    connection: &mut ReaderConnection,
    sql: &str,
    inputs: &[Rows],
) -> EngineResult<Rows> {
    let request = ReaderRequest::Run {
        sql: sql.to_owned(),
        input_count: inputs.len(),
        output: pagelayer_engine_protocol::reader::GeneratedOutput::Intermediate,
    };
    Ok(connection.call(request, inputs).await?.1.remove(0))
}

#[tokio::test]
async fn intermediate_results_are_inputs_with_the_same_types() {
    let (_fixture, _process, mut connection) = start_reader().await;
    let mut inputs = Vec::new();
    for sql in [
        "SELECT range % 9000, sum(range) FROM numbers GROUP BY 1",
        "SELECT uuid() WHERE false",
    ] {
        inputs.push(run_query(&mut connection, sql, &[]).await.unwrap());
    }
    let sql = format!(
        "SELECT concat_ws(' ', sum(total), any_value(typeof(total)), any_value(typeof(id)))
        FROM {} AS totals(key, total) LEFT JOIN {} AS ids(id) ON true",
        format_input_table(0),
        format_input_table(1)
    );
    let rows = run_query(&mut connection, &sql, &inputs).await.unwrap();
    let text = array_value_to_string(rows.batches[0].column(0), 0).unwrap();
    assert_eq!(text, "49995000 HUGEINT UUID");
}

#[tokio::test]
async fn input_is_readable_only_by_the_query_that_it_was_sent_with() {
    let (_fixture, process, mut connection) = start_reader().await;
    let inputs = [run_query(&mut connection, "SELECT 1", &[]).await.unwrap()];
    let sql = format!("FROM {}, range(100000000)", format_input_table(0));
    run_query(&mut connection, &sql, &inputs).await.unwrap();
    let mut other_connection = ReaderConnection::open(&process).await.unwrap();
    for connection in [&mut other_connection, &mut connection] {
        let error = run_query(connection, &sql, &[]).await.unwrap_err();
        assert!(error.message.contains("is not registered"), "{error}");
    }
    let result = connection.call(ReaderRequest::Execute(sql), &inputs).await;
    assert_eq!(result.unwrap_err().kind, EngineErrorKind::Denied);
}

#[tokio::test]
async fn prepared_query_reads_the_inputs_and_settings_of_each_call() {
    let (_fixture, process, mut first) = start_reader().await;
    let mut second = ReaderConnection::open(&process).await.unwrap();
    let mut zoned = ReaderConnection::open(&process).await.unwrap();
    let settings = vec!["SET TimeZone = 'Asia/Tokyo'".to_owned()];
    (zoned
        .call(ReaderRequest::RestoreSettings(settings), &[])
        .await)
        .unwrap();
    let input = format_input_table(0);
    let sum_sql = format!("SELECT concat(sum(c0), ' ', count(*)) FROM {input} WHERE c0 > 0");
    // DuckDB binds this one again for each execution.
    let hour_sql = format!("SELECT hour(to_timestamp(max(c0) * 3600)) FROM {input}");
    for (connection_index, sql, input_sql, expected) in [
        (0, &sum_sql, "FROM range(0)", Some(" 0")),
        (0, &sum_sql, "FROM range(4)", Some("6 3")),
        (1, &sum_sql, "FROM range(5000)", Some("12497500 4999")),
        (1, &sum_sql, "SELECT 1.5", Some("1.5 1")),
        (0, &sum_sql, "SELECT 'text'", None),
        (0, &sum_sql, "FROM range(3)", Some("3 2")),
        (0, &hour_sql, "FROM range(3)", Some("2")),
        (1, &hour_sql, "FROM range(5)", Some("4")),
        (2, &hour_sql, "FROM range(5)", Some("13")),
        (1, &hour_sql, "SELECT 9000000000000000000", None),
        (1, &hour_sql, "FROM range(6)", Some("5")),
    ] {
        let connection = [&mut first, &mut second, &mut zoned]
            .into_iter()
            .nth(connection_index)
            .unwrap();
        let inputs = [run_query(connection, input_sql, &[]).await.unwrap()];
        let request = ReaderRequest::RunPrepared {
            sql: sql.clone(),
            output: pagelayer_engine_protocol::reader::GeneratedOutput::Intermediate,
        };
        let text = (connection.call(request, &inputs).await.ok())
            .map(|(_, rows)| array_value_to_string(rows[0].batches[0].column(0), 0).unwrap());
        assert_eq!(text.as_deref(), expected, "{sql} of {input_sql}");
    }
}
