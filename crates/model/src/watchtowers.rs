//! The model of a force-close that the watchtowers of an absent node answer, with any of their copies and in any order.
//!
//! Each state has the ledger's submissions, and those that it would have without towers. The rules for responses and the
//! payouts are the ledger's own. `record_own_evidence` and `actions` restate the code around them.

use std::{array::from_fn, fmt, sync::Arc};

use sablewire_ledger_core::{
    compute_payouts,
    watchtowers::{compute_response_fee, create_empty_evidence, has_response, merge_evidence, take_response_proof},
};
use sablewire_proto::{
    HtlcId, LockHash, Msat, Scid, Side, Tick,
    ledger::PeerEvidence,
    proof::{ChannelEvidence, DirectionEvidence, HashLock, Htlc, Proof, Release, Signed},
};
use stateright::{Model, Property};

use crate::check::{Check, Specification};

const SCID: Scid = Scid(1);
const NODE: Side = Side::First;
const PEER: Side = Side::Second;
const FUNDING_MSAT: i128 = 1000;
/// Exceeds one amount of each direction.
const TRANSACTION_FEE: Msat = Msat(15);
/// By payer and id.
const AMOUNTS_MSAT: [[u64; 2]; 2] = [[40, 5], [20, 10]];
/// Those of the node's own HTLCs in `State::registrations`.
const OUTGOING_BITS: u8 = 0b11;
/// Exceeds the sequence of every true proof.
const FORGED_SEQUENCE: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum TowerRule {
    /// A response replaces another only if it is newer, and gains the node more than its fee.
    ReplacementNeedsGain,
    /// A better response replaces the first one.
    BetterResponseReplaces,
    /// The closer cannot submit again once a response is stored.
    ResponseMakesEvidenceFinal,
    /// The node's own evidence does not displace a proof that is certainly worth more.
    BetterProofIsKept,
    /// It displaces every other one.
    UncertainProofIsDropped,
}

/// Everything that both ends have signed in one direction, oldest first.
#[derive(Clone)]
struct History {
    proofs: Vec<Proof>,
    releases: Vec<Signed<Release>>,
    settled_ids: Vec<HtlcId>,
}

impl History {
    fn new(payer: Side) -> Self {
        let DirectionEvidence { proof, release } = DirectionEvidence::initial(SCID, payer);
        Self { proofs: vec![proof], releases: vec![release], settled_ids: Vec::new() }
    }

    fn get_newest_evidence(&self) -> DirectionEvidence {
        self.get_evidence(self.proofs.len() - 1, self.releases.len() - 1)
    }

    fn get_evidence(&self, proof_index: usize, release_index: usize) -> DirectionEvidence {
        DirectionEvidence { proof: self.proofs[proof_index].clone(), release: self.releases[release_index].clone() }
    }

    fn append_proof(&self, change: impl FnOnce(&mut Proof)) -> Self {
        let (mut next, mut proof) = (self.clone(), self.get_newest_evidence().proof);
        proof.header.body.sequence += 1;
        change(&mut proof);
        next.proofs.push(proof);
        next
    }

    /// Returns this history and all its continuations with up to `htlc_count` HTLCs. An add has an upfront fee of 1 msat.
    fn list_continuations(self, htlc_count: u64) -> Vec<Self> {
        let DirectionEvidence { proof, release } = self.get_newest_evidence();
        let (header, mut successors) = (proof.header.body, Vec::new());
        if let id @ HtlcId(index) = header.next_htlc_id
            && index < htlc_count
        {
            successors.push(self.append_proof(|proof| {
                proof.htlcs.push(create_htlc(header.payer, id));
                proof.header.body.next_htlc_id = HtlcId(index + 1);
                proof.header.body.transferred += Msat(1);
            }));
        }
        for htlc in &proof.htlcs {
            let mut removed = self.append_proof(|proof| proof.htlcs.retain(|other| other != htlc));
            if !release.body.contains(htlc.id) {
                removed.proofs.last_mut().expect("a proof was appended").header.body.transferred += htlc.amount;
                removed.settled_ids.push(htlc.id);
                let ids = proof.htlcs.iter().map(|other| other.id);
                let htlc_ids = ids.filter(|id| *id == htlc.id || release.body.contains(*id)).collect();
                let mut released = self.clone();
                let body = Release { sequence: header.sequence, htlc_ids, ..release.body };
                released.releases.push(Signed::without_signature(body));
                successors.push(released);
            }
            successors.push(removed);
        }
        let continuations = successors.into_iter().flat_map(|successor| successor.list_continuations(htlc_count));
        continuations.chain([self]).collect()
    }
}

/// The first byte of the lock is the HTLC's bit in `State::registrations`.
fn create_htlc(payer: Side, id: HtlcId) -> Htlc {
    let hash = LockHash([1 << (2 * payer.index() as u64 + id.0); 32]);
    Htlc { id, amount: Msat(AMOUNTS_MSAT[payer.index()][id.0 as usize]), lock: HashLock { hash, expiry: Tick(1) } }
}

/// The indices of what the node had received from its peer at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Snapshot {
    proof_index: usize,
    release_index: usize,
}

impl Snapshot {
    fn includes(self, other: Self) -> bool {
        self.proof_index >= other.proof_index && self.release_index >= other.release_index
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// By payer.
    history_indices: [usize; 2],
    submissions: [ChannelEvidence; 2],
    submissions_without_towers: [ChannelEvidence; 2],
    close_count: u8,
    is_close_honest: bool,
    registrations: u8,
    newest_response: Snapshot,
    has_paid_fee: bool,
    has_wasted_fee: bool,
    /// The proof of the response that was stored when the node returned, and the snapshot from which it did.
    node_return: Option<(Proof, Snapshot)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    /// The peer submits the node's proof with `node_proof_index`, and none of the node's releases. Without `own_proof_index`,
    /// it forges a proof that transfers nothing.
    CheatingClose {
        own_proof_index: Option<usize>,
        node_proof_index: usize,
    },
    HonestClose,
    Respond(Snapshot),
    Register(u8),
    Return(Snapshot),
}

#[derive(Clone)]
struct WatchtowerModel {
    /// By payer.
    htlc_counts: [u64; 2],
    histories: Arc<[Vec<History>; 2]>,
    removed_rule: Option<TowerRule>,
}

impl State {
    fn is_registered(&self, lock: &HashLock) -> bool {
        self.registrations & lock.hash.0[0] != 0
    }

    /// Returns the node's payout by `submissions`, less its funding.
    fn compute_gain(&self, submissions: &[ChannelEvidence; 2]) -> i128 {
        let payouts = compute_payouts([FUNDING_MSAT; 2], submissions, |lock| self.is_registered(lock));
        i128::from(payouts[NODE.index()].0) - FUNDING_MSAT
    }

    fn compute_tower_gain(&self) -> i128 {
        self.compute_gain(&self.submissions) - self.compute_gain(&self.submissions_without_towers)
    }
}

impl WatchtowerModel {
    fn create_check(htlc_counts: [u64; 2], removed_rule: Option<TowerRule>) -> Box<dyn Check> {
        let histories = Side::BOTH.map(|payer| History::new(payer).list_continuations(htlc_counts[payer.index()]));
        Box::new(Self { htlc_counts, histories: Arc::new(histories), removed_rule })
    }

    fn has_rule(&self, rule: TowerRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_histories(&self, state: &State) -> [&History; 2] {
        from_fn(|index| &self.histories[index][state.history_indices[index]])
    }

    fn record_close(&self, state: &mut State, evidence: &ChannelEvidence) {
        for submissions in [&mut state.submissions, &mut state.submissions_without_towers] {
            submissions[PEER.index()] = merge_evidence(&submissions[PEER.index()], evidence);
        }
        state.close_count += 1;
    }

    fn record_response(&self, state: &mut State, snapshot: Snapshot) {
        let [outgoing, incoming] = self.get_histories(state);
        let (proof, release) = (&incoming.proofs[snapshot.proof_index], &outgoing.releases[snapshot.release_index]);
        let evidence = PeerEvidence { proof: proof.clone(), release: release.clone() };
        let is_registered = |lock: &HashLock| state.is_registered(lock);
        let mut fee = compute_response_fee(
            [FUNDING_MSAT; 2],
            &state.submissions,
            NODE,
            &evidence,
            TRANSACTION_FEE,
            is_registered,
        );
        if has_response(&state.submissions, NODE) {
            fee = fee.or((!self.has_rule(TowerRule::ReplacementNeedsGain)).then_some(TRANSACTION_FEE));
            fee = fee.filter(|_| self.has_rule(TowerRule::BetterResponseReplaces));
        }
        if snapshot.includes(state.newest_response) {
            state.newest_response = snapshot;
        }
        if let Some(fee) = fee {
            let proof_index =
                snapshot.proof_index.max(state.submissions[NODE.index()][PEER.index()].sequence() as usize);
            let compute_worst_gain =
                |state: &State| self.compute_rightful_gain(state, state.registrations | OUTGOING_BITS, proof_index);
            let old_gain = compute_worst_gain(state);
            state.submissions[NODE.index()] = evidence.to_channel_evidence(NODE);
            state.has_paid_fee |= fee > Msat::ZERO;
            state.has_wasted_fee |= fee > Msat::ZERO && compute_worst_gain(state) <= old_gain + i128::from(fee.0);
        }
    }

    /// The node has the oldest own proof and the newest own release that fit `snapshot`, or else its newest proof.
    fn record_own_evidence(&self, state: &mut State, snapshot: Snapshot) {
        let [outgoing, incoming] = self.get_histories(state);
        let own_proof_index = match snapshot.release_index {
            index if index + 1 == outgoing.releases.len() => outgoing.proofs.len() - 1,
            index => outgoing.releases[index].body.sequence as usize,
        };
        let own_release_index =
            incoming.releases.partition_point(|release| release.body.sequence <= snapshot.proof_index as u64) - 1;
        let evidence = [
            outgoing.get_evidence(own_proof_index, snapshot.release_index),
            incoming.get_evidence(snapshot.proof_index, own_release_index),
        ];
        let stored = &mut state.submissions[NODE.index()];
        let response_proof = stored[PEER.index()].proof.clone();
        let kept_proof = take_response_proof(stored, NODE, &evidence)
            .filter(|_| self.has_rule(TowerRule::BetterProofIsKept))
            .or_else(|| (!self.has_rule(TowerRule::UncertainProofIsDropped)).then(|| response_proof.clone()));
        *stored = merge_evidence(stored, &evidence);
        if let Some(proof) = kept_proof {
            stored[PEER.index()].proof = proof;
        }
        state.submissions_without_towers[NODE.index()] = evidence;
        state.node_return = Some((response_proof, snapshot));
    }

    /// Returns what the responses gain the node if the HTLCs of `registrations` are registered. An HTLC that had left the
    /// channel unpaid by the proof `proof_index` does not count, although an older proof would pay it.
    fn compute_rightful_gain(&self, state: &State, registrations: u8, proof_index: usize) -> i128 {
        let incoming = self.get_histories(state)[PEER.index()];
        let proof = &incoming.proofs[proof_index];
        let removed_ids = (0..proof.header.body.next_htlc_id.0).map(HtlcId).filter(|id| proof.find_htlc(*id).is_none());
        let unpaid_ids = removed_ids.filter(|id| !incoming.settled_ids.contains(id));
        let registrations = unpaid_ids.fold(registrations, |bits, id| bits & !create_htlc(PEER, id).lock.hash.0[0]);
        State { registrations, ..state.clone() }.compute_tower_gain()
    }

    /// Returns what the peer had paid at the newest submitted copy, less what the node can owe by that copy.
    fn compute_promised_gain(&self, state: &State) -> i128 {
        let ([outgoing, incoming], snapshot) = (self.get_histories(state), state.newest_response);
        let header = outgoing.get_newest_evidence().proof.header.body;
        let releases = &outgoing.releases[..=snapshot.release_index];
        let claimable = (0..header.next_htlc_id.0).map(|id| create_htlc(NODE, HtlcId(id))).filter(|htlc| {
            !outgoing.settled_ids.contains(&htlc.id) && !releases.iter().any(|release| release.body.contains(htlc.id))
        });
        let owed = header.transferred + claimable.map(|htlc| htlc.amount).sum();
        i128::from(incoming.proofs[snapshot.proof_index].header.body.transferred.0) - i128::from(owed.0)
    }
}

impl Model for WatchtowerModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let [outgoing_count, incoming_count] = self.histories.each_ref().map(Vec::len);
        let create_state = |index| State {
            history_indices: [index / incoming_count, index % incoming_count],
            submissions: from_fn(|_| create_empty_evidence(SCID)),
            submissions_without_towers: from_fn(|_| create_empty_evidence(SCID)),
            close_count: 0,
            is_close_honest: false,
            registrations: 0,
            newest_response: Snapshot::default(),
            has_paid_fee: false,
            has_wasted_fee: false,
            node_return: None,
        };
        (0..outgoing_count * incoming_count).map(create_state).collect()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let [outgoing, incoming] = self.get_histories(state);
        let ids = Side::BOTH.map(|payer| (0..self.htlc_counts[payer.index()]).map(move |id| (payer, HtlcId(id))));
        let bits = ids.into_iter().flatten().map(|(payer, id)| create_htlc(payer, id).lock.hash.0[0]);
        actions.extend(bits.map(Action::Register));
        if state.node_return.is_some() {
            return;
        }
        let is_final = has_response(&state.submissions, NODE) && self.has_rule(TowerRule::ResponseMakesEvidenceFinal);
        if state.close_count < 2 && !state.is_close_honest && !is_final {
            for own_proof_index in (0..incoming.proofs.len()).map(Some).chain([None]) {
                let indices = 0..outgoing.proofs.len();
                actions.extend(
                    indices.map(|node_proof_index| Action::CheatingClose { own_proof_index, node_proof_index }),
                );
            }
        }
        if state.close_count == 0 {
            return actions.push(Action::HonestClose);
        }
        for proof_index in 0..incoming.proofs.len() {
            for release_index in 0..outgoing.releases.len() {
                let (snapshot, newest) = (Snapshot { proof_index, release_index }, state.newest_response);
                // All copies are from one history of the node.
                actions.extend(
                    (snapshot.includes(newest) || newest.includes(snapshot)).then_some(Action::Respond(snapshot)),
                );
                actions.push(Action::Return(snapshot));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, [outgoing, incoming]) = (state.clone(), self.get_histories(state));
        match action {
            Action::CheatingClose { own_proof_index, node_proof_index } => {
                let mut evidence = [
                    outgoing.get_evidence(node_proof_index, 0),
                    incoming.get_evidence(own_proof_index.unwrap_or(0), 0),
                ];
                if own_proof_index.is_none() {
                    evidence[PEER.index()].proof.header.body.sequence = FORGED_SEQUENCE;
                }
                self.record_close(&mut next, &evidence);
            }
            Action::HonestClose => {
                self.record_close(&mut next, &[outgoing, incoming].map(History::get_newest_evidence));
                next.is_close_honest = true;
            }
            Action::Respond(snapshot) => self.record_response(&mut next, snapshot),
            Action::Register(bit) => next.registrations |= bit,
            Action::Return(snapshot) => self.record_own_evidence(&mut next, snapshot),
        }
        (next != *state).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("towers do not lower the payout", |model, state| {
                model.compute_rightful_gain(state, state.registrations, state.newest_response.proof_index) >= 0
            }),
            Property::<Self>::always("towers do not change an honest close", |_, state| {
                !state.is_close_honest || (state.compute_tower_gain() == 0 && !state.has_paid_fee)
            }),
            Property::<Self>::always("the absent node is paid by its newest response", |model, state| {
                state.node_return.is_some()
                    || state.compute_gain(&state.submissions) + i128::from(TRANSACTION_FEE.0)
                        >= model.compute_promised_gain(state)
            }),
            Property::<Self>::always("each fee is below the gain of its response", |_, state| !state.has_wasted_fee),
            Property::<Self>::always("a restored node keeps a better proof", |model, state| {
                state.node_return.as_ref().is_none_or(|(response_proof, snapshot)| {
                    let own_proof = &model.get_histories(state)[PEER.index()].proofs[snapshot.proof_index];
                    let max_value =
                        own_proof.header.body.transferred + own_proof.htlcs.iter().map(|htlc| htlc.amount).sum();
                    response_proof.header.body.transferred <= max_value
                        || state.submissions[NODE.index()][PEER.index()].proof == *response_proof
                })
            }),
            Property::<Self>::sometimes("a response replaces another", |_, state| state.has_paid_fee),
            Property::<Self>::sometimes("a response voids a registered HTLC", |_, state| {
                state.newest_response.proof_index == 0 && state.compute_tower_gain() > 0
            }),
            Property::<Self>::sometimes("a restored node gains by a response", |_, state| {
                state.node_return.is_some() && state.compute_tower_gain() > 0
            }),
        ]
    }
}

impl Specification for WatchtowerModel {
    fn is_mutant(&self) -> bool {
        self.removed_rule.is_some()
    }

    fn describe_action(&self, action: Action) -> String {
        format!("{action:?}")
    }
}

impl fmt::Display for WatchtowerModel {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "watchtowers, outgoing {}, incoming {}", self.htlc_counts[0], self.htlc_counts[1])?;
        self.removed_rule.iter().try_for_each(|rule| write!(formatter, ", without {rule:?}"))
    }
}

pub(crate) fn list_quick_checks() -> Vec<Box<dyn Check>> {
    vec![WatchtowerModel::create_check([1, 1], None)]
}

pub(crate) fn list_full_checks() -> Vec<Box<dyn Check>> {
    [[2, 1], [1, 2]].map(|htlc_counts| WatchtowerModel::create_check(htlc_counts, None)).into()
}

pub(crate) fn list_mutants() -> Vec<Box<dyn Check>> {
    let rules = [
        TowerRule::ReplacementNeedsGain,
        TowerRule::BetterResponseReplaces,
        TowerRule::ResponseMakesEvidenceFinal,
        TowerRule::BetterProofIsKept,
        TowerRule::UncertainProofIsDropped,
    ];
    rules.map(|rule| WatchtowerModel::create_check([1, 1], Some(rule))).into()
}
