//! Injects faults, and undoes each after a while.
//!
//! The fault model is that of I8: any number of processes may crash, pause or be cut off at once,
//! but only one metadata node and one storage node of a run lose synced data.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use pagelayer_core::disk::Disk;
use pagelayer_core::memory_disk::MemoryDisk;

use crate::engine::EngineSlot;
use crate::world::{HostIndex, NetworkConditions, World};

const MAX_OUTAGE_MS: u64 = 5000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Kill,
    PowerLoss,
    PowerLossEverywhere,
    /// The disk stops after a few more operations, in the middle of a write or a rename.
    PowerLossDuringWrite,
    Terminate,
    Pause,
    /// Kills or pauses the next process that reaches a named crash point.
    CrashPoint,
    KillEngine,
    Isolate,
    PartitionOneWay,
    PartitionRandomLinks,
    Wipe,
    Rollback,
    FlipByte,
    FillDisk,
    FailSync,
    JumpClock,
}

impl Fault {
    pub const ALL: [Self; 17] = [
        Self::Kill,
        Self::PowerLoss,
        Self::PowerLossEverywhere,
        Self::PowerLossDuringWrite,
        Self::Terminate,
        Self::Pause,
        Self::CrashPoint,
        Self::KillEngine,
        Self::Isolate,
        Self::PartitionOneWay,
        Self::PartitionRandomLinks,
        Self::Wipe,
        Self::Rollback,
        Self::FlipByte,
        Self::FillDisk,
        Self::FailSync,
        Self::JumpClock,
    ];
}

enum Recovery {
    Start(HostIndex),
    Resume(HostIndex),
    Unblock(Vec<(HostIndex, HostIndex)>),
    FreeDisk(HostIndex),
}

#[derive(Default)]
pub struct Targets {
    pub metadata_nodes: Vec<HostIndex>,
    pub storage_nodes: Vec<HostIndex>,
    pub gateways: Vec<HostIndex>,
    pub readers: Vec<HostIndex>,
    pub engines: Vec<EngineSlot>,
}

pub struct FaultInjector {
    targets: Targets,
    /// The hosts that may lose synced data, each with the earlier images of its disk.
    unreliable_disks: Vec<(HostIndex, Vec<MemoryDisk>)>,
    /// The hosts whose disk is about to stop.
    failing_hosts: Vec<HostIndex>,
    /// By time and number.
    recoveries: BTreeMap<(u64, u64), Recovery>,
    recovery_count: u64,
    pub fault_count: u64,
}

impl FaultInjector {
    pub fn new(world: &World, targets: Targets) -> Self {
        let unreliable_disks = [&targets.metadata_nodes, &targets.storage_nodes]
            .map(|hosts| (world.random.choose(hosts), vec![MemoryDisk::default()]));
        Self {
            targets,
            unreliable_disks: unreliable_disks.into(),
            failing_hosts: Vec::new(),
            recoveries: BTreeMap::new(),
            recovery_count: 0,
            fault_count: 0,
        }
    }

    fn schedule_recovery(&mut self, world: &World, recovery: Recovery) {
        let random = &world.random;
        let delay_ms = random.choose(&[
            random.draw_delay_ms(MAX_OUTAGE_MS),
            random.draw_in(0..MAX_OUTAGE_MS),
        ]);
        self.schedule_recovery_at(world.now_ms + delay_ms, recovery);
    }

    fn schedule_recovery_at(&mut self, time_ms: u64, recovery: Recovery) {
        self.recovery_count += 1;
        self.recoveries
            .insert((time_ms, self.recovery_count), recovery);
    }

    /// Like a service manager.
    pub fn schedule_start(&mut self, world: &World, host: HostIndex) {
        self.schedule_recovery(world, Recovery::Start(host));
    }

    fn kill_process(&mut self, world: &mut World, host: HostIndex, loses_power: bool) {
        world.kill_process(host, loses_power);
        self.schedule_start(world, host);
    }

    /// Replaces the disk of a node that has left the cluster with an empty one.
    pub fn erase_host(&mut self, world: &mut World, name: &str) {
        let host = world.hosts.iter().position(|host| host.name == name);
        let host = host.expect("the operator names existing hosts");
        crate::logging::set_position("faults", world.now_ms);
        tracing::info!(host = name, "erasing a removed node");
        self.kill_process(world, host, false);
        world.hosts[host].disk = MemoryDisk::default();
        for (_, images) in (self.unreliable_disks.iter_mut()).filter(|(other, _)| *other == host) {
            images.truncate(1);
        }
    }

    fn pause_process(&mut self, world: &mut World, host: HostIndex) {
        world.set_paused(host, true);
        self.schedule_recovery(world, Recovery::Resume(host));
    }

    fn block_links(&mut self, world: &World, is_blocked: impl Fn(HostIndex, HostIndex) -> bool) {
        let hosts = 0..world.hosts.len();
        let links: Vec<_> = (hosts.clone())
            .flat_map(|source| hosts.clone().map(move |destination| (source, destination)))
            .filter(|(source, destination)| {
                source != destination && is_blocked(*source, *destination)
            })
            .collect();
        world.network.state.lock().blocked_links.extend(&links);
        self.schedule_recovery(world, Recovery::Unblock(links));
    }

    pub fn inject_fault(&mut self, world: &mut World, fault: Fault) {
        let random = world.random.clone();
        let Targets {
            metadata_nodes,
            storage_nodes,
            gateways,
            readers,
            engines,
        } = &self.targets;
        let roles = [
            metadata_nodes,
            storage_nodes,
            storage_nodes,
            gateways,
            gateways,
            readers,
        ];
        let disk_index = random.draw_in(0..self.unreliable_disks.len() as u64) as usize;
        let host = match fault {
            Fault::Wipe | Fault::Rollback | Fault::FlipByte => self.unreliable_disks[disk_index].0,
            Fault::PowerLossDuringWrite | Fault::FillDisk | Fault::FailSync => {
                random.choose(random.choose(&roles[..3]).as_slice())
            }
            _ => random.choose(random.choose(&roles).as_slice()),
        };
        crate::logging::set_position("faults", world.now_ms);
        tracing::info!(?fault, host = world.hosts[host].name, "injecting");
        self.fault_count += 1;
        let disk = world.hosts[host].disk.clone();
        match fault {
            Fault::Kill => self.kill_process(world, host, false),
            Fault::PowerLoss => self.kill_process(world, host, true),
            Fault::PowerLossEverywhere => {
                for host in [&metadata_nodes[..], storage_nodes, gateways].concat() {
                    self.kill_process(world, host, true);
                }
            }
            Fault::PowerLossDuringWrite => {
                disk.detach_after(random.draw_in(0..12));
                self.failing_hosts.push(host);
            }
            Fault::Terminate => world.terminate_process(host),
            Fault::Pause => self.pause_process(world, host),
            Fault::CrashPoint => {
                let mut crash_points = world.crash_points.lock();
                let names = Vec::from_iter(crash_points.known_names.iter().copied());
                if !names.is_empty() {
                    crash_points.armed_names.insert(random.choose(&names));
                }
            }
            Fault::KillEngine => engines
                .iter()
                .filter_map(|slot| slot.lock().take())
                .for_each(|exit| exit.cancel()),
            Fault::Isolate => self.block_links(world, |source, destination| {
                source == host || destination == host
            }),
            Fault::PartitionOneWay => {
                let is_inbound = random.draw_bool(0.5);
                self.block_links(world, |source, destination| {
                    host == if is_inbound { destination } else { source }
                });
            }
            Fault::PartitionRandomLinks => self.block_links(world, |_, _| random.draw_bool(0.2)),
            Fault::Wipe | Fault::Rollback => {
                self.kill_process(world, host, false);
                let images = &self.unreliable_disks[disk_index].1;
                let age = match fault {
                    Fault::Wipe => images.len(),
                    _ => 1 + random.draw_delay_ms(images.len() as u64) as usize,
                };
                world.hosts[host].disk = images[images.len() - age].fork();
                world.hosts[host].disk.set_capacity(None);
            }
            Fault::FlipByte => flip_random_byte(world, &disk),
            Fault::FillDisk => {
                disk.set_capacity(Some(disk.used_bytes() + random.draw_in(0..3) * 4096));
                self.schedule_recovery(world, Recovery::FreeDisk(host));
            }
            Fault::FailSync => disk.fail_syncs(random.draw_in(1..4)),
            Fault::JumpClock => {
                let offset_ms = random.draw_delay_ms(7_200_000) as i64 * random.choose(&[-1, 1]);
                (world.hosts[host].wall_clock_offset_ms).store(offset_ms, Ordering::Relaxed);
            }
        }
        for (host, images) in &mut self.unreliable_disks {
            images.push(world.hosts[*host].disk.fork());
        }
    }

    /// Called after each step: acts on crash points and stopped disks, and undoes due faults.
    pub fn update(&mut self, world: &mut World) {
        let triggered = std::mem::take(&mut world.crash_points.lock().triggered);
        for (host, name) in triggered {
            let action =
                world
                    .random
                    .choose(&[Fault::Pause, Fault::Pause, Fault::Kill, Fault::PowerLoss]);
            crate::logging::set_position("faults", world.now_ms);
            tracing::info!(
                ?action,
                host = world.hosts[host].name,
                name,
                "crash point reached"
            );
            match action {
                Fault::Pause => self.pause_process(world, host),
                _ => self.kill_process(world, host, action == Fault::PowerLoss),
            }
        }
        let is_stopped = |host: &mut HostIndex| world.hosts[*host].disk.list().is_err();
        for host in Vec::from_iter(self.failing_hosts.extract_if(.., is_stopped)) {
            tracing::info!(host = world.hosts[host].name, "the disk has stopped");
            self.kill_process(world, host, true);
        }
        while let Some(entry) =
            (self.recoveries.first_entry()).filter(|entry| entry.key().0 <= world.now_ms)
        {
            apply_recovery(world, entry.remove());
        }
    }

    /// Undoes every fault.
    pub fn end_faults(&mut self, world: &mut World) {
        crate::logging::set_position("faults", world.now_ms);
        tracing::info!("all faults end");
        for host in &world.hosts {
            host.disk.detach_after(u64::MAX);
            host.disk.fail_syncs(0);
        }
        world.crash_points.lock().armed_names.clear();
        world.network.state.lock().conditions = NetworkConditions::default();
        for recovery in std::mem::take(&mut self.recoveries).into_values() {
            apply_recovery(world, recovery);
        }
    }
}

fn apply_recovery(world: &mut World, recovery: Recovery) {
    crate::logging::set_position("faults", world.now_ms);
    match recovery {
        Recovery::Start(host) => {
            tracing::info!(host = world.hosts[host].name, "starting");
            world.start_process(host);
        }
        Recovery::Resume(host) => {
            tracing::info!(host = world.hosts[host].name, "resuming");
            world.set_paused(host, false);
        }
        Recovery::Unblock(links) => {
            tracing::info!("healing a partition");
            (world.network.state.lock().blocked_links).retain(|link| !links.contains(link));
        }
        Recovery::FreeDisk(host) => world.hosts[host].disk.set_capacity(None),
    }
}

fn flip_random_byte(world: &World, disk: &MemoryDisk) {
    let files: Vec<_> = (disk.list().unwrap_or_default().into_iter())
        .filter_map(|name| Some((disk.open(&name).ok()?.size().ok()?, name)))
        .filter(|(size_bytes, _)| *size_bytes > 0)
        .collect();
    if !files.is_empty() {
        let (size_bytes, name) = world.random.choose(&files);
        let offset = world.random.draw_in(0..size_bytes);
        tracing::info!(name, offset, "flipping a byte");
        disk.flip_byte(&name, offset);
    }
}
