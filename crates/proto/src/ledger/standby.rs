//! The ledger's record of a node's primary and standby, and the rules by which it changes. See docs/standby.md.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::graph::MAX_ADDRESS_BYTES;

/// One of a node's two machines.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The `host:port` that peers dial. It identifies the member, also after the loss of its disk.
    pub address: String,
    /// `None` if only its own machine reaches the API.
    pub api_address: Option<String>,
}

/// Names one stream of records from a primary to a standby. A primary starts a session only once no earlier one is in sync, or
/// can become so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SessionId {
    pub incarnation: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct StandbyRecord {
    /// Raised by each update and each grant. 0 if the ledger stores no record.
    pub version: u64,
    /// Of the node's newest grant.
    pub incarnation: u64,
    pub primary: Member,
    pub standby: Option<Member>,
    /// The in-sync flag: the standby's end of this session has every record that the primary has confirmed.
    pub synced_session: Option<SessionId>,
}

/// What a process that asks for a grant knows about its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum DiskClaim {
    /// Nothing suggests that it lacks a write of its last process.
    #[default]
    Current = 0,
    /// It is stale or empty.
    Stale = 1,
    /// It has every record that it acknowledged in this session, which has ended.
    Takeover(SessionId) = 2,
    /// The operator accepts the loss of whatever only the other member has.
    Forced = 3,
}

/// Why the record lets a process have the next grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Succession {
    /// As for a node without a standby.
    Ordinary,
    /// The disk lacks no confirmed record, and the previous process can confirm no further one.
    Takeover,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StandbyRequest {
    Query = 0,
    /// Like `Query`. The node's owner also receives a [`StandbyEvent::Offer`].
    Offer(Member) = 1,
    /// Compare-and-swap: see [`StandbyRecord::accepts_update`]. Answered once the update is durable or refused.
    Update(StandbyRecord) = 2,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum StandbyEvent {
    /// Answers each [`StandbyRequest`]. A stored record also precedes the answer to an acquisition, and goes to every
    /// connection of the node when it changes.
    Record(StandbyRecord) = 0,
    /// This member waits for a session.
    Offer(Member) = 1,
}

impl Member {
    pub fn is_valid(&self) -> bool {
        self.api_address.iter().chain([&self.address]).all(|address| address.len() <= MAX_ADDRESS_BYTES)
    }
}

impl StandbyRecord {
    pub fn is_standby(&self, address: &str) -> bool {
        self.standby.as_ref().is_some_and(|standby| standby.address == address)
    }

    /// Returns the other member, if `address` is one of two.
    pub fn find_partner(&self, address: &str) -> Option<&Member> {
        if self.is_standby(address) {
            Some(&self.primary)
        } else {
            self.standby.as_ref().filter(|_| self.primary.address == address)
        }
    }

    /// Only the newest grant's process can update the record, and only from its newest version.
    pub fn accepts_update(&self, update: &Self) -> bool {
        self.incarnation > 0
            && (update.incarnation, update.version) == (self.incarnation, self.version + 1)
            && update.standby.iter().chain([&update.primary]).all(Member::is_valid)
            && !update.is_standby(&update.primary.address)
            && (update.standby.is_some() || update.synced_session.is_none())
    }

    /// Returns `None` if the other member may have confirmed records that the process with `claim` lacks.
    /// `has_newest_grant` says whether its disk lists the process of the newest grant.
    pub fn judge_claim(&self, claim: DiskClaim, has_newest_grant: bool) -> Option<Succession> {
        let is_allowed = match claim {
            DiskClaim::Takeover(session) => {
                return (self.synced_session == Some(session)).then_some(Succession::Takeover);
            }
            DiskClaim::Forced => true,
            DiskClaim::Current if has_newest_grant => true,
            DiskClaim::Current | DiskClaim::Stale => self.standby.is_none(),
        };
        is_allowed.then_some(Succession::Ordinary)
    }

    /// Returns the record after the grant of `incarnation` to the process at `address`.
    pub fn apply_grant(&self, incarnation: u64, address: &str) -> Self {
        let mut record = Self { version: self.version + 1, incarnation, synced_session: None, ..self.clone() };
        match &mut record.standby {
            Some(standby) if standby.address == address => std::mem::swap(standby, &mut record.primary),
            _ if record.primary.address == address => {}
            _ => record.primary = Member { address: address.into(), api_address: None },
        }
        record
    }
}
