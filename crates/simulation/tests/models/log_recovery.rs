//! Fencing and recovery of one log segment (P1, P5, I8).
//!
//! A gateway appends while two later gateways, one after the other, take the lease and recover the
//! segment. Every request and reply may be delayed without bound, every replica may restart, and
//! one may restart with an older disk.

use pagelayer_client::{SegmentEnd, decide_segment_end};
use pagelayer_core::{BootId, CommitSequence, NodeId};
use pagelayer_rpc::protocol::storage::ReplicaState;
use stateright::{Model, Property};

use crate::find_failed_properties;

const RECORD_COUNT: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum OmittedRule {
    /// A restarted replica refuses appends.
    BootIdCheck,
    /// A restarted replica is no evidence that a record is absent.
    RestartedReplicaIsNoEvidence,
    /// The recovered tail is on two nodes before its end is recorded.
    TailReplication,
    /// Raft refuses a replaced epoch.
    EpochCheck,
}

struct LogRecovery {
    replica_count: usize,
    omitted_rule: Option<OmittedRule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Replica {
    record_count: u8,
    is_fenced: bool,
    has_restarted: bool,
    /// The highest record count that the replica has reported to the writer.
    reported_count: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Recoverer {
    /// Each replica's answer to the fence: its record count, and whether it had restarted.
    answers: [Option<(u8, bool)>; 3],
    chosen_end: Option<u8>,
    /// The replicas that it has seen with `chosen_end` records.
    is_complete: [bool; 3],
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    replicas: [Replica; 3],
    has_rolled_back: bool,
    /// The recoverer that holds the lease.
    recoverer: Recoverer,
    /// The end that a replaced recoverer was about to record. Its other work only fences and
    /// copies, which the current recoverer's actions cover.
    delayed_end: Option<u8>,
    is_second_recoverer: bool,
    recorded_end: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append(usize),
    Restart(usize),
    RollBack(usize, u8),
    Fence(usize),
    ChooseEnd,
    CopyTail(usize),
    RecordEnd,
    ReplaceRecoverer,
    RecordDelayedEnd,
}

impl LogRecovery {
    fn has_rule(&self, rule: OmittedRule) -> bool {
        self.omitted_rule != Some(rule)
    }

    /// Replies may arrive at any time, so this counts every reply that was ever sent.
    fn get_acknowledged_count(state: &State) -> u8 {
        let mut counts = state.replicas.map(|replica| replica.reported_count);
        counts.sort_unstable();
        counts[1]
    }

    /// Applies the production rule.
    fn decide_end(&self, recoverer: &Recoverer) -> Option<u8> {
        let replicas: Vec<_> = (0..self.replica_count as u32)
            .map(|id| (NodeId(id), BootId(0)))
            .collect();
        let replies = (0..).zip(recoverer.answers).filter_map(|(id, answer)| {
            let (record_count, has_restarted) = answer?;
            let state = ReplicaState {
                boot_id: BootId(u64::from(
                    has_restarted && self.has_rule(OmittedRule::RestartedReplicaIsNoEvidence),
                )),
                end_position: CommitSequence(u64::from(record_count)),
                is_damaged: false,
            };
            Some((NodeId(id), state))
        });
        match decide_segment_end(&replicas, &replies.collect()) {
            SegmentEnd::At(position) => Some(position.0 as u8),
            SegmentEnd::NeedsNodes(_) => None,
        }
    }

    fn get_recordable_end(&self, recoverer: &Recoverer) -> Option<u8> {
        let copy_count = recoverer
            .is_complete
            .iter()
            .filter(|is_complete| **is_complete)
            .count();
        (recoverer.chosen_end)
            .filter(|_| copy_count >= 2 || !self.has_rule(OmittedRule::TailReplication))
    }
}

impl Model for LogRecovery {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..self.replica_count {
            actions.extend(
                [
                    Action::Append,
                    Action::Restart,
                    Action::Fence,
                    Action::CopyTail,
                ]
                .map(|action| action(index)),
            );
            if !state.has_rolled_back {
                let counts = 0..=state.replicas[index].record_count;
                actions.extend(counts.map(|count| Action::RollBack(index, count)));
            }
        }
        actions.extend([
            Action::ChooseEnd,
            Action::RecordEnd,
            Action::ReplaceRecoverer,
            Action::RecordDelayedEnd,
        ]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let require = |condition: bool| condition.then_some(());
        let mut next = state.clone();
        let recoverer = &mut next.recoverer;
        match action {
            Action::Append(index) => {
                let replica = &mut next.replicas[index];
                require(!replica.is_fenced && replica.record_count < RECORD_COUNT)?;
                require(!replica.has_restarted || !self.has_rule(OmittedRule::BootIdCheck))?;
                replica.record_count += 1;
                replica.reported_count = replica.reported_count.max(replica.record_count);
            }
            Action::Restart(index) => next.replicas[index].has_restarted = true,
            Action::RollBack(index, record_count) => {
                next.has_rolled_back = true;
                let replica = &mut next.replicas[index];
                (
                    replica.record_count,
                    replica.is_fenced,
                    replica.has_restarted,
                ) = (record_count, false, true);
            }
            Action::Fence(index) => {
                require(recoverer.chosen_end.is_none())?;
                let replica = &mut next.replicas[index];
                replica.is_fenced = true;
                recoverer.answers[index] = Some((replica.record_count, replica.has_restarted));
            }
            Action::ChooseEnd => {
                let end = self.decide_end(recoverer)?;
                *recoverer = Recoverer {
                    answers: [None; 3],
                    chosen_end: Some(end),
                    is_complete: recoverer
                        .answers
                        .map(|answer| answer.is_some_and(|(count, _)| count == end)),
                };
            }
            Action::CopyTail(index) => {
                let end = recoverer.chosen_end?;
                require(
                    state
                        .replicas
                        .iter()
                        .any(|source| source.record_count >= end),
                )?;
                next.replicas[index].record_count = end.max(state.replicas[index].record_count);
                recoverer.is_complete[index] = true;
            }
            Action::RecordEnd => {
                require(state.recorded_end.is_none())?;
                next.recorded_end = Some(self.get_recordable_end(recoverer)?);
            }
            Action::ReplaceRecoverer => {
                require(!state.is_second_recoverer && state.recorded_end.is_none())?;
                next.delayed_end = self.get_recordable_end(&std::mem::take(recoverer));
                next.is_second_recoverer = true;
            }
            Action::RecordDelayedEnd => {
                require(!self.has_rule(OmittedRule::EpochCheck))?;
                next.recorded_end = Some(state.delayed_end?);
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "every acknowledged record is recovered",
                |_, state: &State| {
                    (state.recorded_end)
                        .is_none_or(|end| Self::get_acknowledged_count(state) <= end)
                },
            ),
            Property::always("every recovered record is on a disk", |_, state: &State| {
                (state.replicas.iter())
                    .any(|replica| Some(replica.record_count) >= state.recorded_end)
            }),
            Property::always(
                "the log ends where its owner recovered it",
                |_, state: &State| {
                    state.recorded_end.is_none() || state.recorded_end == state.recoverer.chosen_end
                },
            ),
            Property::sometimes(
                "a second recoverer finishes after a rollback",
                |_, state: &State| {
                    state.is_second_recoverer
                        && state.has_rolled_back
                        && state.recorded_end == Some(RECORD_COUNT)
                },
            ),
        ]
    }
}

#[test]
fn recovery_is_safe_on_two_and_three_replicas() {
    for replica_count in [2, 3] {
        assert_eq!(
            find_failed_properties(LogRecovery {
                replica_count,
                omitted_rule: None
            }),
            [""; 0]
        );
    }
}

#[test]
fn every_rule_of_recovery_is_necessary() {
    for (rule, property) in [
        (
            OmittedRule::BootIdCheck,
            "every acknowledged record is recovered",
        ),
        (
            OmittedRule::RestartedReplicaIsNoEvidence,
            "every acknowledged record is recovered",
        ),
        (
            OmittedRule::TailReplication,
            "every recovered record is on a disk",
        ),
        (
            OmittedRule::EpochCheck,
            "the log ends where its owner recovered it",
        ),
    ] {
        assert_eq!(
            find_failed_properties(LogRecovery {
                replica_count: 3,
                omitted_rule: Some(rule)
            }),
            [property]
        );
    }
}
