//! Property tests of placement and of lookups by time, and tests of the assertions.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::*;
use pagelayer_rpc::protocol::metadata::{
    BeginUpload, CreateDatabase, CreateLease, MetadataError, RegisterStorageNode,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::history::History;
use super::placement::*;
use super::{Command, Proposal, State};

fn create_nodes(domains: impl IntoIterator<Item = u32>) -> PlacementNodes {
    let nodes = domains.into_iter().map(|domain| PlacementNode {
        failure_domain: domain.to_string(),
        health: NodeHealth::CaughtUp,
        is_draining: false,
    });
    (1..).map(NodeId).zip(nodes).collect()
}

fn count_groups(placement: &[[NodeId; 3]]) -> BTreeMap<NodeId, usize> {
    let mut counts = BTreeMap::new();
    for node_id in placement.iter().flatten() {
        *counts.entry(*node_id).or_default() += 1;
    }
    counts
}

/// Applies steps until none remains, checks each, and returns the number of moved replicas.
fn run_steps(nodes: &PlacementNodes, placement: &mut Vec<[NodeId; 3]>) -> usize {
    let mut move_count = 0;
    for _ in 0..30 {
        let Some(next_placement) = plan_next_placement(nodes, placement) else {
            return move_count;
        };
        for (old, new) in placement
            .iter()
            .zip(&next_placement)
            .filter(|(old, new)| old != new)
        {
            let kept: Vec<_> = new
                .iter()
                .filter(|id| old.contains(id))
                .map(|id| nodes[id].health)
                .collect();
            assert_eq!(kept.len(), 2);
            assert!(kept.contains(&NodeHealth::CaughtUp));
            assert!(
                kept.iter()
                    .all(|health| matches!(health, NodeHealth::CaughtUp | NodeHealth::Lost))
            );
            let domains: BTreeSet<_> = new.iter().map(|id| &nodes[id].failure_domain).collect();
            assert_eq!(domains.len(), 3);
            move_count += 1;
        }
        *placement = next_placement;
    }
    panic!("the placement did not converge");
}

#[test]
fn growth_is_balanced_and_moves_few_replicas() {
    for (old_count, new_count) in [(3, 4), (3, 6), (6, 7), (12, 36)] {
        let mut placement = plan_initial_placement(&create_nodes(0..old_count)).unwrap();
        let move_count = run_steps(&create_nodes(0..new_count), &mut placement);
        let counts = count_groups(&placement);
        let average = 3 * PLACEMENT_GROUP_COUNT / new_count as usize;
        assert!(
            counts.values().all(|count| count.abs_diff(average) <= 1),
            "{counts:?}"
        );
        let min_move_count: usize = counts
            .range(NodeId(old_count + 1)..)
            .map(|(_, count)| count)
            .sum();
        assert!(
            move_count <= min_move_count * 11 / 10,
            "{move_count} moves, minimum {min_move_count}"
        );
    }
}

#[test]
fn two_failure_domains_get_no_placement() {
    assert_eq!(plan_initial_placement(&create_nodes([0, 0, 1, 1])), None);
}

fn create_history(times: &[i64]) -> History {
    let mut history = History::default();
    for (id, time) in (1..).zip(times) {
        history.add_snapshot(SnapshotRecord {
            id: SnapshotId(id),
            sealed_at: Timestamp(*time),
            commit_sequence: CommitSequence(id),
            geometry: Geometry::default(),
            file_sizes: FileSizes::default(),
            digest: TableDigest::default(),
        });
    }
    history
}

#[test]
fn thinning_keeps_the_last_snapshot_of_each_hour_and_day() {
    let settings = Settings {
        retention: Duration::from_secs(3600),
        hourly_retention: Duration::from_secs(6 * 3600),
        daily_retention: Duration::from_secs(7 * 86_400),
        ..Settings::default()
    };
    const MINUTE: i64 = 60_000_000;
    let times: Vec<_> = (0..3 * 72).map(|index| index * 20 * MINUTE).collect();
    let mut history = create_history(&times);
    for time in &times {
        let ids: Vec<_> = history
            .list_outside_policy(&settings, Timestamp(*time), Duration::ZERO)
            .collect();
        ids.into_iter().for_each(|id| history.delete_snapshot(id));
    }
    let kept: Vec<_> = (history.list_records())
        .map(|record| {
            (
                record.sealed_at.0 / MINUTE / 60,
                record.sealed_at.0 / MINUTE % 60,
            )
        })
        .collect();
    let hours = [23, 47, 66, 67, 68, 69, 70].map(|hour| (hour, 40));
    assert_eq!(kept, [&hours[..], &[(71, 0), (71, 20), (71, 40)]].concat());
}

fn create_state() -> (State, DatabaseId) {
    let (mut state, name) = (State::default(), "freight".to_owned());
    let database_id = state.create_database(CreateDatabase { name }, 1).unwrap();
    (state, database_id)
}

#[test]
#[should_panic(expected = "I9: snapshot id 2")]
fn a_deleted_snapshot_cannot_be_added_again() {
    let mut history = create_history(&[1, 2, 3]);
    let record = *history.list_records().nth(1).unwrap();
    history.delete_snapshot(record.id);
    history.add_snapshot(record);
}

#[test]
#[should_panic(expected = "I9: lease 1")]
fn the_deletion_of_a_pinned_snapshot_is_detected() {
    let (mut state, database_id) = create_state();
    let request = CreateLease {
        database_id,
        holder: "mount".to_owned(),
        peer_address: None,
        pins_latest: true,
        secret: 1,
    };
    state
        .create_lease(request, Duration::ZERO, Timestamp(0))
        .unwrap();
    state.assert_unpinned(database_id, &[SnapshotId(2)].into());
}

#[test]
#[should_panic(expected = "I7: epoch 1 has two uploaders")]
fn roots_are_not_computed_from_an_ambiguous_watermark() {
    let (mut state, database_id) = create_state();
    let epoch = state
        .begin_upload(&BeginUpload {
            description: String::new(),
            timeout: Duration::ZERO,
        })
        .unwrap();
    let database = state.get_database_mut(database_id).unwrap();
    database.watermarks.insert(epoch, 100);
    state.get_live_roots();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn every_step_keeps_complete_replicas_in_distinct_domains(
        extra_domains in prop::collection::vec(0..6u32, 0..6),
        conditions in prop::collection::vec(0..8u8, 9),
    ) {
        let mut nodes = create_nodes((0..3).chain(extra_domains));
        let mut placement = plan_initial_placement(&nodes).unwrap();
        for (node, condition) in nodes.values_mut().zip(conditions) {
            match condition {
                0 => node.health = NodeHealth::Repairing,
                1 => node.health = NodeHealth::Down,
                2 => node.health = NodeHealth::Lost,
                3 => node.is_draining = true,
                _ => {}
            }
        }
        let old_counts = count_groups(&placement);
        run_steps(&nodes, &mut placement);
        let new_counts = count_groups(&placement);
        for (node_id, node) in &nodes {
            if node.health == NodeHealth::Down {
                prop_assert_eq!(new_counts.get(node_id), old_counts.get(node_id));
            }
        }
    }

    #[test]
    fn a_lookup_by_time_never_returns_a_neighbor(
        times in prop::collection::vec(0..30i64, 1..20),
        deleted_ids in prop::collection::vec(1..20u64, 0..15),
    ) {
        let last_id = SnapshotId(times.len() as u64);
        let mut history = create_history(&times);
        deleted_ids.iter().for_each(|id| history.delete_snapshot(SnapshotId(*id)));
        for time in -1..31 {
            let expected_id = times.iter().rposition(|sealed_at| *sealed_at <= time).map(|index| index as u64 + 1);
            let is_deleted = expected_id.is_some_and(|id| id != last_id.0 && deleted_ids.contains(&id));
            match history.find_by_time(Timestamp(time), Some(last_id)) {
                Ok(record) => prop_assert_eq!(Some(record.id.0), expected_id),
                Err(MetadataError::SnapshotGone(_)) => prop_assert!(is_deleted),
                Err(_) => prop_assert_eq!(expected_id, None),
            }
        }
    }
}

#[test]
fn registration_that_was_checked_before_a_rise_of_the_format_level_is_refused() {
    let mut state = State::default();
    let mut apply_command = |command| {
        let proposal = Proposal {
            term: None,
            time: Timestamp(0),
            random: 0,
            command,
        };
        state.apply(1, proposal)
    };
    let create_registration = |level| {
        let request = RegisterStorageNode {
            name: "a".to_owned(),
            address: "a".to_owned(),
            failure_domain: "a".to_owned(),
            boot_id: BootId(1),
        };
        Command::RegisterStorageNode(request).bind_to_level(level)
    };
    assert!(apply_command(create_registration(FormatLevel::INITIAL)).is_ok());
    for level in [2, 3] {
        apply_command(Command::RaiseFormatLevel(FormatLevel(level))).unwrap();
        let result = apply_command(create_registration(FormatLevel(level - 1)));
        assert!(matches!(result, Err(MetadataError::Unavailable(_))));
        assert!(apply_command(create_registration(FormatLevel(level))).is_ok());
    }
}
