//! Lease floors, snapshot deletion, compaction and garbage collection (P4, I3, I7, I9).
//!
//! Every snapshot overwrites the one page of the database, so version `n` belongs to snapshot `n`.
//! The compactor and the collector work from stale reads of Raft, lease updates arrive in any
//! order, and a reader may pause between its lookup and its fetch. Sets of ids are bit masks.

use stateright::{Model, Property};

use crate::find_failed_properties;

const SNAPSHOT_COUNT: u8 = 3;
const MAX_UPDATE_COUNT: u8 = 2;

#[derive(Clone, Copy, PartialEq)]
enum OmittedRule {
    /// Only pages below the uploader's watermark are freed.
    Watermark,
    /// Raft refuses a lease update with an older version.
    UpdateVersion,
    /// A mount raises its local floor before it sends the update.
    LocalFloorFirst,
    /// An open below the floor waits for a committed pin.
    CommittedPin,
    /// A reader uses only a manifest that was read while its snapshot was retained.
    ManifestOfRetainedSnapshot,
}

struct Collection {
    omitted_rule: Option<OmittedRule>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Pins {
    version: u8,
    floor: u8,
    listed: u8,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Handle {
    snapshot_id: u8,
    /// Whether the mount considers the snapshot pinned.
    is_pinned: bool,
    /// The result of the lookup; 0 if there was no entry.
    found_version: Option<u8>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    // Raft.
    newest_id: u8,
    retained: u8,
    indexed_versions: u8,
    lease: Pins,
    // Storage.
    stored_versions: u8,
    /// What the collector's last read of Raft allows it to free.
    garbage: u8,
    /// What the compactor's last read of Raft allows it to drop.
    invisible_versions: u8,
    // The mount.
    local_floor: u8,
    sent_updates: Vec<Pins>,
    handle: Option<Handle>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    UploadPage,
    CommitSeal,
    DeleteSnapshot(u8),
    PlanCompaction,
    CommitCompaction,
    ReadRoots,
    FreePages,
    SendUpdate,
    ApplyUpdate(usize),
    Open(u8),
    LookUp,
    Close,
}

fn get_bit(id: u8) -> u8 {
    1 << id
}

/// The ids from 1 up to and including `last_id`.
fn get_range(last_id: u8) -> u8 {
    get_bit(last_id + 1) - 2
}

impl Collection {
    fn has_rule(&self, rule: OmittedRule) -> bool {
        self.omitted_rule != Some(rule)
    }
}

impl Model for Collection {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let lease = Pins {
            floor: 1,
            ..Pins::default()
        };
        vec![State {
            lease,
            local_floor: 1,
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            UploadPage,
            CommitSeal,
            PlanCompaction,
            CommitCompaction,
            ReadRoots,
        ]);
        actions.extend([FreePages, SendUpdate, LookUp, Close]);
        actions.extend((1..state.newest_id).map(DeleteSnapshot));
        actions.extend((1..=state.newest_id).map(Open));
        actions.extend((0..state.sent_updates.len()).map(ApplyUpdate));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let require = |condition: bool| condition.then_some(());
        let mut next = state.clone();
        let new_version = get_bit(state.newest_id + 1);
        match action {
            Action::UploadPage => {
                require(state.newest_id < SNAPSHOT_COUNT)?;
                next.stored_versions |= new_version;
            }
            Action::CommitSeal => {
                require(state.stored_versions & new_version != 0)?;
                next.newest_id += 1;
                next.retained |= new_version;
                next.indexed_versions |= new_version;
            }
            Action::DeleteSnapshot(id) => {
                require(id < state.lease.floor && state.lease.listed & get_bit(id) == 0)?;
                next.retained &= !get_bit(id);
            }
            Action::PlanCompaction => {
                next.invisible_versions = state.indexed_versions & !state.retained
            }
            Action::CommitCompaction => {
                next.indexed_versions &= !std::mem::take(&mut next.invisible_versions)
            }
            Action::ReadRoots => {
                let last_settled = if self.has_rule(OmittedRule::Watermark) {
                    state.newest_id
                } else {
                    SNAPSHOT_COUNT
                };
                next.garbage =
                    state.stored_versions & get_range(last_settled) & !state.indexed_versions;
            }
            Action::FreePages => next.stored_versions &= !std::mem::take(&mut next.garbage),
            Action::SendUpdate => {
                let version = state.sent_updates.len() as u8 + 1;
                require(version <= MAX_UPDATE_COUNT && state.newest_id > 0)?;
                if self.has_rule(OmittedRule::LocalFloorFirst) {
                    next.local_floor = state.newest_id;
                }
                let listed = state.handle.map_or(0, |handle| get_bit(handle.snapshot_id));
                next.sent_updates.push(Pins {
                    version,
                    floor: state.newest_id,
                    listed,
                });
            }
            Action::ApplyUpdate(index) => {
                let update = state.sent_updates[index];
                require(
                    update.version >= state.lease.version
                        || !self.has_rule(OmittedRule::UpdateVersion),
                )?;
                next.lease = Pins {
                    version: update.version,
                    floor: update.floor.max(state.lease.floor),
                    listed: update.listed & state.retained,
                };
                next.local_floor = state.local_floor.max(update.floor);
                // Only the reply to the last update confirms a pin.
                if let Some(handle) = &mut next.handle
                    && index + 1 == state.sent_updates.len()
                {
                    handle.is_pinned |= next.lease.listed & get_bit(handle.snapshot_id) != 0;
                }
            }
            Action::Open(snapshot_id) => {
                require(state.handle.is_none())?;
                let is_pinned =
                    snapshot_id >= state.local_floor || !self.has_rule(OmittedRule::CommittedPin);
                next.handle = Some(Handle {
                    snapshot_id,
                    is_pinned,
                    found_version: None,
                });
            }
            Action::LookUp => {
                let handle = next.handle.as_mut()?;
                let is_retained = state.retained & get_bit(handle.snapshot_id) != 0;
                require(is_retained || !self.has_rule(OmittedRule::ManifestOfRetainedSnapshot))?;
                let visible = state.indexed_versions & get_range(handle.snapshot_id);
                handle.found_version = Some(visible.checked_ilog2().unwrap_or(0) as u8);
            }
            Action::Close => next.handle = None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a retained snapshot has its page", |_, state: &State| {
                state.retained & !(state.indexed_versions & state.stored_versions) == 0
            }),
            Property::always("a pinned snapshot is retained", |_, state: &State| {
                (state.handle).is_none_or(|handle| {
                    !handle.is_pinned || state.retained & get_bit(handle.snapshot_id) != 0
                })
            }),
            Property::always(
                "a lookup finds the snapshot's version",
                |_, state: &State| {
                    (state.handle).is_none_or(|handle| {
                        handle
                            .found_version
                            .is_none_or(|version| version == handle.snapshot_id)
                    })
                },
            ),
            Property::sometimes(
                "a page is freed after an unpinned lookup",
                |_, state: &State| {
                    (state.handle.and_then(|handle| handle.found_version))
                        .is_some_and(|version| state.stored_versions & get_bit(version) == 0)
                },
            ),
            Property::sometimes(
                "an old pin outlives a newer snapshot",
                |_, state: &State| state.retained == 0b1010 && state.stored_versions == 0b1010,
            ),
        ]
    }
}

#[test]
fn collection_is_safe() {
    assert_eq!(
        find_failed_properties(Collection { omitted_rule: None }),
        [""; 0]
    );
}

#[test]
fn every_rule_of_collection_is_necessary() {
    for (rule, property) in [
        (OmittedRule::Watermark, "a retained snapshot has its page"),
        (OmittedRule::UpdateVersion, "a pinned snapshot is retained"),
        (
            OmittedRule::LocalFloorFirst,
            "a pinned snapshot is retained",
        ),
        (OmittedRule::CommittedPin, "a pinned snapshot is retained"),
        (
            OmittedRule::ManifestOfRetainedSnapshot,
            "a lookup finds the snapshot's version",
        ),
    ] {
        assert_eq!(
            find_failed_properties(Collection {
                omitted_rule: Some(rule)
            }),
            [property]
        );
    }
}
