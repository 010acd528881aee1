use Answer::{Challenge, Contested, Granted, Refused};
use Step::{Acquire, Connect, Disconnect, Keep, Pause, Reacquire, Renew, Replace, Restart, Succeed, Wait};

use sablewire_proto::{InstanceId, Timestamp};

use super::*;

const LEASE_MS: u64 = DEFAULT_LEASE_MS;
const NODE_ID: NodeId = NodeId([9; 32]);

#[derive(Clone, Copy, Debug)]
enum Step {
    Connect,
    /// By this instance, from an empty disk.
    Acquire(u64),
    /// By this instance, which has had a grant.
    Reacquire(u64),
    /// By the first instance, from the disk of the second, with whether that has provably ended.
    Succeed(u64, u64, bool),
    /// As a process on another disk, with the id of a process that has ended.
    Replace(u64, u64),
    Keep(u64),
    Renew,
    Disconnect,
    Wait(u64),
    /// Of the ledger, for this many milliseconds.
    Pause(u64),
    /// Of the ledger.
    Restart,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Answer {
    /// The incarnation and the base incarnation.
    Granted(u64, u64),
    Contested,
    Refused,
    Challenge(u64),
    Lease(u64),
}

fn open_connections(service: &mut LedgerService) {
    (10..14).for_each(|id| service.open_connection(ConnectionId(id), NODE_ID));
}

/// Commits the due grants, and returns the answers with their connection ids.
fn collect_answers(service: &mut LedgerService) -> Vec<(u64, Answer)> {
    let tick = service.state().tick();
    while let Some(block) = service.propose_grants() {
        service.apply_block(&block);
    }
    assert_eq!(service.state().tick(), tick);
    let convert_event = |event| match event {
        LedgerEvent::Ownership(Ownership::Granted(grant)) => {
            Granted(grant.body.incarnation, grant.body.base_incarnation)
        }
        LedgerEvent::Ownership(Ownership::Contested) => Contested,
        LedgerEvent::Ownership(Ownership::Refused) => Refused,
        LedgerEvent::Challenge { challenger } => Challenge(challenger.0),
        LedgerEvent::Heartbeat(heartbeat) => Answer::Lease(heartbeat.lease_ms),
        event => panic!("unexpected event {event:?}"),
    };
    std::iter::from_fn(|| service.poll_event()).map(|(id, event)| (id.0, convert_event(event))).collect()
}

fn create_acquisition(instance_id: u64) -> Acquisition {
    Acquisition { instance_id: InstanceId(instance_id), ..Acquisition::default() }
}

/// Runs `steps` on the connections 10 to 13 of one identity.
#[expect(clippy::type_complexity)]
fn assert_answers(steps: &[(u64, Step, &[(u64, Answer)])]) -> LedgerService {
    let (mut service, mut now_ms) = (Harness::new(0).service, 0);
    service.set_time(now_ms);
    open_connections(&mut service);
    for (index, &(id, step, expected)) in steps.iter().enumerate() {
        let id = ConnectionId(id);
        let mut acquire_node =
            |acquisition| service.handle_request(id, LedgerRequest::AcquireNode(Box::new(acquisition)));
        match step {
            Acquire(instance_id) => acquire_node(create_acquisition(instance_id)),
            Reacquire(instance_id) => {
                acquire_node(Acquisition { was_granted: true, ..create_acquisition(instance_id) })
            }
            Succeed(instance_id, predecessor_id, has_ended) => {
                let predecessors = vec![(InstanceId(predecessor_id), has_ended)];
                acquire_node(Acquisition { predecessors, ..create_acquisition(instance_id) })
            }
            Replace(instance_id, ended_id) => acquire_node(Acquisition {
                ended_instance_id: Some(InstanceId(ended_id)),
                ..create_acquisition(instance_id)
            }),
            Connect => service.open_connection(id, NODE_ID),
            Keep(challenger) => {
                service.handle_request(id, LedgerRequest::KeepNode { challenger: InstanceId(challenger) })
            }
            Renew => service.handle_request(id, LedgerRequest::Heartbeat { sent_at: Timestamp(0), graph_version: 1 }),
            Disconnect => service.close_connection(id),
            Wait(duration_ms) => (0..duration_ms).for_each(|_| {
                now_ms += 1;
                service.set_time(now_ms);
            }),
            Pause(duration_ms) => now_ms += duration_ms,
            Restart => {
                service = create_service(service.state(), &[]);
                open_connections(&mut service);
            }
        }
        service.set_time(now_ms);
        assert_eq!(collect_answers(&mut service), expected, "step {index}");
    }
    service
}

#[test]
fn only_the_owner_can_refuse_a_candidate_and_the_refusal_is_final() {
    assert_answers(&[
        (10, Acquire(1), &[(10, Granted(1, 1))]),
        (11, Acquire(2), &[(11, Contested), (10, Challenge(2))]),
        (12, Keep(2), &[]),
        (10, Keep(3), &[]),
        (10, Keep(2), &[(11, Refused)]),
        (11, Succeed(2, 1, true), &[]),
        (10, Wait(2 * LEASE_MS), &[]),
        (12, Renew, &[(12, Answer::Lease(0))]),
    ]);
}

#[test]
fn end_of_the_owner_skips_the_lease_and_still_reveals_the_missed_grant() {
    assert_answers(&[
        (10, Acquire(1), &[(10, Granted(1, 1))]),
        (10, Disconnect, &[]),
        (11, Replace(2, 9), &[(11, Contested)]),
        (11, Disconnect, &[]),
        (12, Replace(3, 1), &[(12, Granted(2, 2))]),
    ]);
}

#[test]
fn candidate_waits_for_the_last_renewal_and_the_previous_owner_never_returns() {
    assert_answers(&[
        (10, Acquire(1), &[(10, Granted(1, 1))]),
        (11, Acquire(2), &[(11, Contested), (10, Challenge(2))]),
        (10, Wait(100), &[]),
        (10, Renew, &[(10, Answer::Lease(LEASE_MS))]),
        (10, Wait(LEASE_MS - 1), &[]),
        (10, Wait(1), &[(10, Refused), (11, Granted(2, 2))]),
        (10, Renew, &[]),
        (10, Restart, &[]),
        (10, Wait(2 * LEASE_MS), &[]),
        (10, Reacquire(1), &[(10, Refused)]),
        (11, Reacquire(2), &[(11, Granted(2, 2))]),
    ]);
}

#[test]
fn only_the_proven_end_of_the_current_owner_skips_its_lease() {
    assert_answers(&[
        (10, Acquire(1), &[(10, Granted(1, 1))]),
        (10, Disconnect, &[]),
        (11, Succeed(2, 1, true), &[(11, Granted(2, 1))]),
        (11, Disconnect, &[]),
        (12, Succeed(3, 2, false), &[(12, Contested)]),
        (12, Wait(LEASE_MS), &[(12, Granted(3, 1))]),
        (12, Disconnect, &[]),
        (13, Succeed(4, 1, true), &[(13, Contested)]),
        (13, Wait(LEASE_MS), &[(13, Granted(4, 4))]),
    ]);
}

#[test]
fn owner_has_a_whole_lease_to_return_after_an_outage_of_the_ledger() {
    for outage in [Restart, Pause(3 * LEASE_MS)] {
        assert_answers(&[
            (10, Acquire(1), &[(10, Granted(1, 1))]),
            (10, Disconnect, &[]),
            (10, Wait(2 * LEASE_MS), &[]),
            (10, outage, &[]),
            (11, Acquire(2), &[(11, Contested)]),
            (11, Wait(LEASE_MS - 1), &[]),
            (12, Reacquire(1), &[(12, Granted(1, 1)), (12, Challenge(2))]),
            (12, Keep(2), &[(11, Refused)]),
        ]);
    }
}

#[test]
fn owner_is_evicted_only_by_its_own_reconnection() {
    let mut service = assert_answers(&[
        (10, Acquire(1), &[(10, Granted(1, 1))]),
        (14, Connect, &[]),
        (14, Reacquire(1), &[(14, Granted(1, 1))]),
    ]);
    assert_eq!(Vec::from_iter(std::iter::from_fn(|| service.poll_evicted_connection())), [11, 10].map(ConnectionId));
}

#[test]
fn ledger_that_has_lost_grants_continues_after_one_that_it_has_signed() {
    let grant = NodeGrant { node_id: NODE_ID, instance_id: InstanceId(1), incarnation: 7, base_incarnation: 3 };
    for (signer_seed, instance_id, expected) in
        [(LEDGER_SEED, 1, Granted(7, 3)), (LEDGER_SEED, 2, Granted(8, 8)), ([1; 32], 2, Granted(1, 1))]
    {
        let Harness { mut service, network_id, .. } = Harness::new(0);
        open_connections(&mut service);
        let newest_grant = Some(Signed::new(grant, &Keys::from_seed(&signer_seed), &network_id));
        let acquisition = Acquisition { newest_grant, ..create_acquisition(instance_id) };
        service.handle_request(ConnectionId(10), LedgerRequest::AcquireNode(Box::new(acquisition)));
        if expected == Granted(8, 8) {
            // The process of the shown grant may still have its lease.
            assert_eq!(collect_answers(&mut service), [(10, Contested)]);
            (0..=LEASE_MS).for_each(|now_ms| service.set_time(now_ms));
        }
        assert_eq!(collect_answers(&mut service), [(10, expected)]);
    }
}

#[test]
fn many_unfunded_identities_displace_only_the_grant_of_an_unfunded_one() {
    let Harness { service, keys, .. } = Harness::new(0);
    let (mut state, node_ids) = (service.state().clone(), [A, C].map(|node| keys[node].node_id()));
    let others = (0..grants::MAX_RECENT_IDENTITY_COUNT).map(|index| NodeId(blake3::hash(&index.to_le_bytes()).into()));
    for node_id in node_ids.into_iter().chain(others) {
        let grant = NodeGrant { node_id, instance_id: InstanceId(1), incarnation: 1, base_incarnation: 1 };
        state.store_grant(&Signed::without_signature(grant));
    }
    assert_eq!(node_ids.map(|node_id| state.get_grant(&node_id).is_some()), [true, false]);
}

#[test]
fn token_generation_only_rises_and_precedes_the_answer_to_an_acquisition() {
    let Harness { mut service, .. } = Harness::new(0);
    service.open_connection(ConnectionId(10), NODE_ID);
    let raise_generation = |service: &mut LedgerService, generation| {
        service.handle_request(ConnectionId(10), LedgerRequest::RaiseTokenGeneration { generation });
        service.propose_grants().inspect(|block| service.apply_block(block));
        service.poll_event().map(|(_, event)| event)
    };
    assert_eq!(raise_generation(&mut service, 9), None, "the node has had no grant");
    service.handle_request(ConnectionId(10), LedgerRequest::AcquireNode(Box::new(create_acquisition(1))));
    assert_eq!(collect_answers(&mut service), [(10, Granted(1, 1))]);
    assert_eq!(raise_generation(&mut service, 2), Some(LedgerEvent::TokenGeneration(2)));
    assert_eq!(raise_generation(&mut service, 1), None);

    service.clear_volatile_state();
    service.open_connection(ConnectionId(11), NODE_ID);
    service.handle_request(ConnectionId(11), LedgerRequest::AcquireNode(Box::new(create_acquisition(2))));
    assert_eq!(service.poll_event(), Some((ConnectionId(11), LedgerEvent::TokenGeneration(2))));
}

#[test]
fn token_generation_precedes_an_unrequested_standby_record() {
    let Harness { mut service, .. } = Harness::new(0);
    service.open_connection(ConnectionId(10), NODE_ID);
    service.handle_request(ConnectionId(10), LedgerRequest::AcquireNode(Box::new(create_acquisition(1))));
    assert_eq!(collect_answers(&mut service), [(10, Granted(1, 1))]);
    service.handle_request(ConnectionId(10), LedgerRequest::RaiseTokenGeneration { generation: 2 });
    let mut block = service.propose_grants().unwrap();
    service.apply_block(&block);

    service.open_connection(ConnectionId(11), NODE_ID);
    block.token_generations.clear();
    block
        .standby_records
        .extend([(NODE_ID, sablewire_proto::ledger::StandbyRecord { version: 5, ..Default::default() })]);
    service.apply_block(&block);
    let first_event = std::iter::from_fn(|| service.poll_event()).find(|(id, _)| *id == ConnectionId(11));
    assert_eq!(first_event, Some((ConnectionId(11), LedgerEvent::TokenGeneration(2))));
}
