use super::*;
use crate::InstanceId;

const CONTESTED: LedgerEvent = LedgerEvent::Ownership(Ownership::Contested);
const REFUSED: LedgerEvent = LedgerEvent::Ownership(Ownership::Refused);

type ConnectionEvent = (u64, LedgerEvent);

/// The numbers are instance ids.
#[derive(Clone, Copy, Debug)]
enum Step {
    Connect,
    Acquire(u64),
    Force(u64),
    Keep(u64),
    Disconnect,
}

fn create_grant(previous_owner: Option<u64>) -> LedgerEvent {
    LedgerEvent::Ownership(Ownership::Granted { previous_owner: previous_owner.map(InstanceId) })
}

fn create_challenge(challenger: u64) -> LedgerEvent {
    LedgerEvent::Challenge { challenger: InstanceId(challenger) }
}

fn execute_step(service: &mut LedgerService, node_id: NodeId, connection_id: u64, step: Step) -> Vec<ConnectionEvent> {
    let id = ConnectionId(connection_id);
    match step {
        Step::Connect => service.open_connection(id, node_id),
        Step::Acquire(instance_id) | Step::Force(instance_id) => {
            let (instance_id, is_forced) = (InstanceId(instance_id), matches!(step, Step::Force(_)));
            service.handle_request(id, LedgerRequest::AcquireNode { instance_id, is_forced });
        }
        Step::Keep(challenger) => {
            service.handle_request(id, LedgerRequest::KeepNode { challenger: InstanceId(challenger) })
        }
        Step::Disconnect => service.close_connection(id),
    }
    std::iter::from_fn(|| service.poll_event()).map(|(id, event)| (id.0, event)).collect()
}

/// Runs `steps` on the connections 10 to 13 of one identity, and returns the evicted connections.
fn assert_events<const N: usize>(steps: [(u64, Step, &[ConnectionEvent]); N]) -> Vec<u64> {
    let (mut service, node_id) = (Harness::new(0).service, NodeId([9; 32]));
    (10..14).for_each(|id| service.open_connection(ConnectionId(id), node_id));
    for (index, (connection_id, step, expected)) in steps.into_iter().enumerate() {
        assert_eq!(execute_step(&mut service, node_id, connection_id, step), expected, "step {index}");
    }
    std::iter::from_fn(|| service.poll_evicted_connection()).map(|id| id.0).collect()
}

#[test]
fn only_the_owner_can_refuse_a_challenger_and_the_refusal_is_final() {
    assert_events([
        (10, Step::Acquire(1), &[(10, create_grant(None))]),
        (11, Step::Acquire(2), &[(11, CONTESTED), (10, create_challenge(2))]),
        (12, Step::Keep(2), &[]),
        (10, Step::Keep(3), &[]),
        (10, Step::Keep(2), &[(11, REFUSED)]),
        (11, Step::Force(2), &[(11, REFUSED)]),
        (10, Step::Disconnect, &[]),
        (12, Step::Acquire(3), &[(12, create_grant(Some(1)))]),
    ]);
}

#[test]
fn challenger_takes_over_from_a_silent_or_disconnected_owner() {
    assert_events([
        (10, Step::Acquire(1), &[(10, create_grant(None))]),
        (11, Step::Acquire(2), &[(11, CONTESTED), (10, create_challenge(2))]),
        (12, Step::Acquire(3), &[(12, CONTESTED), (10, create_challenge(3))]),
        (11, Step::Force(2), &[(10, REFUSED), (11, create_grant(Some(1))), (11, create_challenge(3))]),
        (10, Step::Keep(2), &[]),
        (11, Step::Disconnect, &[(12, create_grant(Some(2)))]),
    ]);
}

#[test]
fn owner_is_evicted_only_by_its_own_reconnection() {
    let evicted_ids = assert_events([
        (10, Step::Acquire(1), &[(10, create_grant(None))]),
        (12, Step::Acquire(2), &[(12, CONTESTED), (10, create_challenge(2))]),
        (14, Step::Connect, &[]),
        (14, Step::Acquire(1), &[(14, create_grant(Some(1))), (14, create_challenge(2))]),
        (10, Step::Disconnect, &[]),
        (11, Step::Force(3), &[]),
    ]);
    assert_eq!(evicted_ids, [11, 10]);
}

#[test]
fn many_unfunded_identities_displace_only_the_last_owner_of_an_unfunded_one() {
    let Harness { mut service, keys, .. } = Harness::new(0);
    let mut connection_id = 10;
    let mut acquire_node = |node_id| {
        connection_id += 1;
        let steps = [Step::Connect, Step::Acquire(1), Step::Disconnect];
        steps.map(|step| execute_step(&mut service, node_id, connection_id, step)).concat().remove(0).1
    };
    let node_ids = [A, C].map(|node| keys[node].node_id());
    for expected in [None, Some(1)] {
        assert_eq!(node_ids.map(&mut acquire_node), [expected; 2].map(create_grant));
    }
    for index in 0..ownership::MAX_RECENT_IDENTITY_COUNT {
        acquire_node(NodeId(blake3::hash(&index.to_le_bytes()).into()));
    }
    assert_eq!(node_ids.map(acquire_node), [Some(1), None].map(create_grant));
}
