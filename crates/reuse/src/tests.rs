//! Compares merges with a direct aggregation of model tables, whatever is cached, evicted or copied.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use pagelayer_aggregate::{MergeFunction, TextOrder};
use pagelayer_analysis::{TimeRange, TimeSet};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::types::TableName;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::eviction::evict_entries;
use crate::partial::get_bucket;
use crate::tree::Node;
use crate::{CellCache, Cover, FillOutput, Gap, TableVersion, Tree, plan_tasks};

/// A time, a key and a value. The template's filter rejects a negative value.
type Row = (Option<i64>, u8, i64);
type RowGroups = Vec<Vec<Row>>;
/// The sum and the maximum for each key.
type Totals = BTreeMap<String, (i64, i64)>;

fn add_row(totals: &mut Totals, &(_, key, value): &Row) {
    if value >= 0 {
        let (sum, max) = totals.entry(key.to_string()).or_default();
        (*sum, *max) = (*sum + value, value.max(*max));
    }
}

fn enclose_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> TimeRange {
    let times = rows.into_iter().filter_map(|row| row.0);
    (times.map(|time| TimeRange::new(time, time))).fold(TimeRange::EMPTY, TimeRange::enclose)
}

fn create_cache() -> Arc<CellCache> {
    Arc::new(CellCache::new(
        &[MergeFunction::Sum, MergeFunction::Max(TextOrder::Bytes)],
        true,
    ))
}

/// What the scanner returns.
fn scan_row_groups(table: &RowGroups, row_groups: &[usize], output: &FillOutput) -> RecordBatch {
    let shift = output.edge_times.map_or(output.bucket_shift, |_| 0);
    let times = output.edge_times.unwrap_or(TimeRange::ALL);
    let (mut keys, mut numbers) = (Vec::new(), [const { Vec::new() }; 5]);
    for (&row_group, index) in row_groups.iter().zip(0..) {
        let mut buckets = BTreeMap::<_, Vec<&Row>>::new();
        for row in table[row_group]
            .iter()
            .filter(|row| times.contains(enclose_rows([*row])))
        {
            if let Some(time) = row.0 {
                buckets
                    .entry(get_bucket(time, Some(shift)))
                    .or_default()
                    .push(row);
            }
        }
        for rows in buckets.into_values().rev() {
            let (mut totals, times) = (Totals::new(), enclose_rows(rows.iter().copied()));
            rows.into_iter().for_each(|row| add_row(&mut totals, row));
            for (key, (sum, max)) in totals {
                keys.push(key);
                let values = [index, times.min, times.max, sum, max];
                (numbers.iter_mut().zip(values)).for_each(|(column, value)| column.push(value));
            }
        }
    }
    let mut columns =
        Vec::from(numbers.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef));
    columns.insert(3, Arc::new(StringArray::from(keys)));
    RecordBatch::try_from_iter_with_nullable(columns.into_iter().map(|column| ("", column, true)))
        .unwrap()
}

struct Model {
    cells: Arc<CellCache>,
    /// The partitions of the table.
    tables: Vec<RowGroups>,
    now: Instant,
    lookahead: u64,
    scanned_leaf_count: usize,
}

impl Model {
    fn new(tables: Vec<RowGroups>, lookahead: u64) -> Self {
        Self {
            cells: create_cache(),
            tables,
            now: tokio::time::Instant::now().into_std(),
            lookahead,
            scanned_leaf_count: 0,
        }
    }

    fn list_versions(&self) -> Vec<TableVersion> {
        let create_version = |(index, table): (usize, &RowGroups)| {
            let create_leaf = |index: usize| {
                let rows = &table[index];
                let fingerprint = Fingerprint::compute(format!("{rows:?}").as_bytes());
                Node::create_leaf(fingerprint, rows.len() as u64, enclose_rows(rows))
            };
            TableVersion {
                table: TableName::new("", "", &index.to_string()),
                tree: Arc::new(Tree::build(table.len(), create_leaf, None)),
            }
        };
        self.tables.iter().enumerate().map(create_version).collect()
    }

    /// Scans until `list_gaps` finds none.
    fn fill_gaps(&mut self, list_gaps: impl Fn(&Self, &[TableVersion]) -> Vec<Gap>) {
        let versions = self.list_versions();
        for round in 0.. {
            let gaps = list_gaps(self, &versions);
            if gaps.is_empty() {
                return;
            }
            assert!(round < 30, "the scans make no progress: {gaps:?}");
            let mut claims = self.cells.claim_gaps(&versions, gaps, false);
            for (index, table) in self.tables.iter().enumerate() {
                let claims = claims.extract_if(.., |claim| claim.gap.table_index == index);
                for task in plan_tasks(claims.map(|claim| (0, claim)).collect()) {
                    self.scanned_leaf_count += task.row_groups.len();
                    let [output] = &*task.outputs else {
                        panic!("a template has one output in a task");
                    };
                    let batch = scan_row_groups(table, &task.row_groups, output);
                    (output.store_batch(&task.row_groups, &batch, self.lookahead, self.now))
                        .unwrap();
                }
            }
        }
    }

    fn prepare_bounds(&mut self, bounds: TimeRange) {
        self.fill_gaps(|model, versions| model.cells.list_edge_gaps(versions, bounds, model.now));
    }

    fn check_window(&mut self, window: &TimeSet) -> Cover {
        self.fill_gaps(|model, versions| {
            model.cells.cover_window(versions, window, model.now).gaps
        });
        let cover = self
            .cells
            .cover_window(&self.list_versions(), window, self.now);
        let (mut expected, mut actual) = (Totals::new(), Vec::new());
        for row in self.tables.iter().flatten().flatten() {
            if !window
                .intersect(&enclose_rows([row]).into())
                .get_ranges()
                .is_empty()
            {
                add_row(&mut expected, row);
            }
        }
        if cover.schema.is_some() {
            let batch = self.cells.merge_cover(&cover).unwrap();
            let get_state =
                |column: usize, row| batch.column(column).as_primitive::<Int64Type>().value(row);
            for (row, key) in batch
                .column(0)
                .as_string::<i32>()
                .iter()
                .flatten()
                .enumerate()
            {
                actual.push((key.to_owned(), (get_state(1, row), get_state(2, row))));
            }
        }
        actual.sort();
        assert_eq!(actual, Vec::from_iter(expected), "in {window:?}");
        cover
    }

    fn copy_cells(&mut self, max_bytes: u64) {
        let copy = create_cache();
        let nodes = copy.list_missing_nodes(&self.list_versions(), TimeRange::ALL);
        let export = self
            .cells
            .export_partials(&[nodes.urgent, nodes.others].concat(), max_bytes);
        if let Some((headers, rows)) = export.unwrap() {
            copy.import_partials(&headers, rows, self.now).unwrap();
        }
        self.cells = copy;
    }
}

#[derive(Clone, Debug)]
enum Operation {
    Request(TimeSet),
    /// Builds an interior, and then requests a window with this margin around it.
    Interior(TimeSet, i64),
    Probe(TimeRange),
    /// Frees this many hundredths of the bytes.
    Evict(u64),
    Copy {
        max_bytes: u64,
    },
    Sweep(TimeRange),
    Update(prop::sample::Index),
    Duplicate(prop::sample::Index),
    Remove(prop::sample::Index),
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let range = |max_length: i64| {
        (-700..900i64, 0..max_length).prop_map(|(min, length)| TimeRange::new(min, min + length))
    };
    let open_range = range(1).prop_map(|range| TimeRange::new(range.min, i64::MAX));
    let window = prop::collection::vec(prop_oneof![range(900), open_range], 1..3)
        .prop_map(TimeSet::from_iter);
    prop_oneof![
        6 => window.clone().prop_map(Operation::Request),
        3 => (window, -2..30i64).prop_map(|(window, margin)| Operation::Interior(window, margin)),
        2 => range(60).prop_map(Operation::Probe),
        2 => (0..100u64).prop_map(Operation::Evict),
        1 => (0..100_000u64).prop_map(|max_bytes| Operation::Copy { max_bytes }),
        1 => range(900).prop_map(Operation::Sweep),
        1 => any::<prop::sample::Index>().prop_map(Operation::Update),
        1 => any::<prop::sample::Index>().prop_map(Operation::Duplicate),
        1 => any::<prop::sample::Index>().prop_map(Operation::Remove),
    ]
}

fn generate_tables() -> impl Strategy<Value = Vec<RowGroups>> {
    let delay = prop_oneof![40 => (0..3i64).prop_map(Some), 4 => (0..400i64).prop_map(Some), 1 => Just(None)];
    let rows = prop::collection::vec((delay, 0..3u8, -200..1000i64), 2..1500);
    (rows, prop_oneof![1..6usize, 20..200usize], 1..3usize).prop_map(
        |(rows, leaf_row_count, table_count)| {
            let add_time = |(time, (delay, key, value)): (i64, Row)| {
                (delay.map(|delay| time - delay), key, value)
            };
            let rows = Vec::from_iter((-600..).zip(rows).map(add_time));
            let split_rows =
                |rows: &[Row]| rows.chunks(leaf_row_count).map(<[_]>::to_vec).collect();
            rows.chunks(rows.len().div_ceil(table_count))
                .map(split_rows)
                .collect()
        },
    )
}

fn apply_operation(model: &mut Model, operation: Operation) {
    model.now += Duration::from_secs(11);
    let (cells, versions, now) = (model.cells.clone(), model.list_versions(), model.now);
    let table = &mut model.tables[0];
    let row_group_count = table.len();
    match operation {
        Operation::Request(window) => drop(model.check_window(&window)),
        Operation::Interior(times, margin) => {
            model.check_window(&times);
            cells.build_interior(&versions, &times, now).unwrap();
            let widen = |range: &TimeRange| {
                TimeRange::new(range.min - margin, range.max.saturating_add(margin))
            };
            model.check_window(&times.get_ranges().iter().map(widen).collect());
            // The interior is for the earlier rows.
            model.tables[0][row_group_count / 2][0].2 += 1;
            model.check_window(&times);
        }
        Operation::Probe(bounds) => model.prepare_bounds(bounds),
        Operation::Evict(percentage) => {
            drop(evict_entries(
                &[(&cells, 1.0)],
                cells.get_size_bytes(true) * percentage / 100,
                now,
            ));
        }
        Operation::Copy { max_bytes } => model.copy_cells(max_bytes),
        Operation::Sweep(times) => {
            cells.merge_tiers(&versions[0].tree, times, now).unwrap();
            cells.remove_obsolete_nodes(&versions, times, now);
            cells.remove_unused_edges(Duration::from_secs(20), now);
        }
        Operation::Update(index) => table[index.index(row_group_count)][0].2 += 7,
        Operation::Duplicate(index) => table.extend_from_within(index.index(row_group_count)..),
        Operation::Remove(index) => drop(table.drain(..index.index(row_group_count))),
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
    #[test]
    fn merge_has_each_row_of_the_window_once_whatever_is_cached(
        tables in generate_tables(),
        lookahead in prop_oneof![Just(0), 0..50u64, Just(u64::MAX)],
        operations in prop::collection::vec(generate_operation(), 1..25),
    ) {
        let mut model = Model::new(tables, lookahead);
        operations.into_iter().for_each(|operation| apply_operation(&mut model, operation));
    }
}

/// 200 row groups of 500 rows, of which each has one very late row.
fn create_large_model() -> Model {
    let create_row = |time: i64| {
        (
            Some(time - i64::from(time % 500 == 0) * 30_001),
            (time % 3) as u8,
            1,
        )
    };
    let rows = Vec::from_iter((0..100_000).map(create_row));
    Model::new(vec![rows.chunks(500).map(<[_]>::to_vec).collect()], 1000)
}

fn create_window(start: i64) -> TimeSet {
    TimeRange::new(start, i64::MAX).into()
}

#[test]
fn prepared_window_moves_without_a_scan_and_merges_few_rows() {
    let mut model = create_large_model();
    model.check_window(&create_window(20_000));
    // The edge needs a few row groups, and no very late row needs its own.
    assert!(
        (160..=167).contains(&model.scanned_leaf_count),
        "{}",
        model.scanned_leaf_count
    );
    model.prepare_bounds(TimeRange::new(20_000, 22_000));
    (model
        .cells
        .build_interior(&model.list_versions(), &create_window(22_000), model.now))
    .unwrap();
    model.scanned_leaf_count = 0;
    for start in (20_000..=22_000).step_by(97) {
        let cover = model.check_window(&create_window(start));
        assert!(
            cover.has_interior && cover.count_rows() < 100,
            "{}",
            cover.count_rows()
        );
    }
    assert_eq!(model.scanned_leaf_count, 0);
}

#[test]
fn change_scans_only_its_row_groups() {
    let mut model = create_large_model();
    model.check_window(&TimeRange::ALL.into());
    model.tables[0][77][3].2 = 5;
    model.tables[0].push(vec![(Some(100_000), 0, 1)]);
    model.scanned_leaf_count = 0;
    let cover = model.check_window(&TimeRange::ALL.into());
    assert_eq!(model.scanned_leaf_count, 2);
    assert!(cover.slices.len() <= 30);
}

#[test]
fn only_the_background_waits_for_the_background() {
    let mut model = create_large_model();
    model.check_window(&create_window(99_000));
    let (cells, versions) = (&model.cells, model.list_versions());
    let gaps = cells.list_missing_leaves(&versions, TimeRange::ALL)[..3].to_vec();
    let claim = |is_background| cells.claim_gaps(&versions, gaps.clone(), is_background);
    let background_claims = claim(true);
    assert_eq!((background_claims.len(), claim(true).len()), (3, 0));
    let claims = claim(false);
    drop(background_claims);
    assert_eq!(
        (claims.len(), claim(false).len(), claim(true).len()),
        (3, 0, 0)
    );
    drop(claims);
    assert_eq!(claim(true).len(), 3);
}

#[test]
fn templates_share_a_task_for_the_row_groups_that_both_lack() {
    let versions = create_large_model().list_versions();
    let claim_leaves = |(owner, indexes): (usize, std::ops::Range<usize>)| {
        let cells = create_cache();
        let gaps = cells.list_missing_leaves(&versions, TimeRange::ALL)[indexes].to_vec();
        (cells.claim_gaps(&versions, gaps, false).into_iter()).map(move |claim| (owner, claim))
    };
    let tasks = plan_tasks(
        [0..3, 0..3, 0..2]
            .into_iter()
            .enumerate()
            .flat_map(claim_leaves)
            .collect(),
    );
    let describe = |task: crate::FillTask| (task.row_groups, task.outputs.len());
    assert_eq!(
        Vec::from_iter(tasks.into_iter().map(describe)),
        [(vec![197], 2), (vec![198, 199], 3)]
    );
}

#[test]
fn eviction_takes_spare_entries_and_then_the_least_requested_template() {
    let mut models = [create_large_model(), create_large_model()];
    for model in &mut models {
        model.check_window(&TimeRange::ALL.into());
        model.now += Duration::from_secs(60);
        model.scanned_leaf_count = 0;
    }
    let ([rare, frequent], now) = (
        models.each_ref().map(|model| model.cells.clone()),
        models[0].now,
    );
    let (candidates, size_bytes) = (
        [(&*rare, 1.0), (&*frequent, 9.0)],
        rare.get_size_bytes(true),
    );

    assert!(evict_entries(&candidates, size_bytes, now).is_empty());
    assert!(rare.get_size_bytes(true) + frequent.get_size_bytes(true) <= size_bytes);
    models[0].check_window(&TimeRange::ALL.into());
    assert_eq!(models[0].scanned_leaf_count, 0);

    while evict_entries(&candidates, 1, now).is_empty() {}
    assert!(!rare.has_partials());
    models[1].check_window(&TimeRange::ALL.into());
    assert_eq!(models[1].scanned_leaf_count, 0);
}

#[test]
fn eviction_keeps_the_edge_of_a_waiting_request() {
    let (mut model, window) = (create_large_model(), create_window(20_100));
    let cells = model.cells.clone();
    let pin = cells.pin_entries();
    model.check_window(&window);
    let list_gaps = || {
        cells
            .cover_window(&model.list_versions(), &window, model.now)
            .gaps
    };
    evict_entries(
        &[(&cells, 1.0)],
        cells.get_size_bytes(false) / 2,
        model.now + Duration::from_secs(60),
    );
    assert!(cells.get_edge_bytes() > 0 && cells.get_size_bytes(false) < cells.get_size_bytes(true));
    drop(pin);
    cells.remove_unused_edges(Duration::ZERO, model.now);
    assert!(!list_gaps().is_empty());
    assert_eq!(cells.get_size_bytes(false), cells.get_size_bytes(true));
}

#[test]
fn evicted_leaf_still_answers_for_its_late_rows() {
    let times = [10, 500].into_iter().chain(100_000..101_000);
    let rows = Vec::from_iter(times.map(|time| (Some(time), time as u8, 1)));
    let mut model = Model::new(vec![vec![vec![(Some(100_990), 0, 1); 1000], rows]], 0);
    model.check_window(&TimeRange::ALL.into());
    model.cells.entries.lock().retain_nodes(|_, entry| {
        (entry.partial.keep_late_cells())
            .map(|late| entry.partial = Arc::new(late))
            .is_some()
    });
    for (max, expected_count) in [(9000, 0), (100_500, 1)] {
        model.scanned_leaf_count = 0;
        model.fill_gaps(|model, versions| {
            let mut gaps =
                (model
                    .cells
                    .cover_window(versions, &TimeRange::new(0, max).into(), model.now))
                .gaps;
            gaps.retain(|gap| !gap.is_edge());
            gaps
        });
        assert_eq!(model.scanned_leaf_count, expected_count);
    }
}
