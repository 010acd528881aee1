//! The kinds of schedule and their shares of the seeds.

use rand::Rng;

use super::{cheater::Cheat, choose_value};

/// What a schedule adds to the crashes, outages and disk errors that all of them have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScheduleKind {
    pub disk_fault: Option<DiskFault>,
    /// The cheater keeps its disk.
    pub cheat: Option<Cheat>,
    /// Operators close channels.
    pub has_closes: bool,
    /// `max_stall_ticks` is shorter than the outages. With closes, the dispute window can be too.
    pub has_long_outages: bool,
    /// Operators deposit and withdraw, and a cheater abuses that.
    pub has_splices: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// Up to three times, a node whose peers have their data returns with a backup, a rolled-back machine or an empty disk.
    Loss,
    /// Nodes return with a backup from the start of a payment, and a peer that could show the loss is silent. Half of
    /// them cannot tell at the start that their disk is stale.
    HiddenLoss,
    /// As `HiddenLoss`, but the process continues from a snapshot of its memory.
    MemorySnapshot,
    /// A node returns to a backup with writes that it had abandoned, in a power loss or in an earlier restore.
    Fork,
    /// Copies of one node are started while it runs, and each process reaches only some of the other hosts.
    SecondCopy,
    /// A restored node force-closes a channel whose peer is down beyond the dispute window.
    StaleClose,
    /// Two peers lose their disks at once. The promises apply to their other channels.
    LossAtBothEnds,
}

impl ScheduleKind {
    pub(super) fn sample_kind(rng: &mut impl Rng, seed: u64) -> Self {
        use DiskFault::{Fork, HiddenLoss, Loss, LossAtBothEnds, MemorySnapshot, SecondCopy, StaleClose};
        // The last two values are the probabilities of closes and of long outages.
        let (disk_fault, has_cheater, close_probability, outage_probability) = match rng.random_range(0..32) {
            0..9 => (None, false, 0.55, 0.55),
            9..13 => (Some(Loss), false, 0.35, 0.25),
            13..16 => (Some(HiddenLoss), false, 0.25, 0.0),
            16..18 => (Some(MemorySnapshot), false, 0.25, 0.0),
            18..21 => (Some(Fork), false, 0.25, 0.0),
            21..25 => (Some(SecondCopy), false, 0.25, 0.0),
            25 => (Some(StaleClose), false, 0.0, 1.0),
            26..29 => (None, true, 0.0, 0.0),
            29..31 => (Some(Loss), true, 0.0, 0.0),
            _ => (Some(LossAtBothEnds), false, 0.0, 0.0),
        };
        Self {
            disk_fault,
            // A replay needs a forwarded plain lock and a reservation, and so gets a larger share.
            cheat: has_cheater
                .then(|| if rng.random_bool(0.1) { Cheat::ReplayOnion } else { choose_value(rng, &Cheat::ALL) }),
            has_closes: rng.random_bool(close_probability),
            has_long_outages: rng.random_bool(outage_probability),
            has_splices: seed % 3 == 2,
        }
    }

    /// Returns whether the disk faults are timed by single payments.
    pub(super) fn has_payment_faults(self) -> bool {
        matches!(self.disk_fault, Some(DiskFault::HiddenLoss | DiskFault::MemorySnapshot | DiskFault::Fork))
    }
}
