//! All channels of a peer share one reputation.

use sablewire_admission::*;

use crate::support::*;

/// Makes the channel `id + 10` a second channel of the peer of each of `channel_ids`.
fn add_second_channels(node: &mut Admission, channel_ids: &[u64]) {
    for &id in channel_ids {
        node.add_channel(build_link(id));
        node.add_channel(Link { channel_id: id + 10, ..build_link(id) });
    }
}

#[test]
fn scores_that_were_stored_by_channel_merge_into_those_of_the_peer() {
    let [stored, current] = [false, true].map(|has_accounts| {
        let mut line = Line::new(PolicyKind::Headroom);
        if has_accounts {
            add_second_channels(&mut line.0[0], &[1, TARGET]);
        }
        for route in [[1, TARGET], [11, TARGET], [11, TARGET + 10], [7, TARGET + 10]] {
            line.settle_payments(&route, 10);
        }
        let Line([mut node, ..]) = line;
        add_second_channels(&mut node, &[1, TARGET]);
        let request = Request { amount_msat: LIMIT_MSAT / 10 * 7, ..build_request() };
        (node.describe_peer([1, 11], 0), node.describe_peer([TARGET + 10], 0), node.evaluate(&request))
    });
    assert_eq!(stored, current);
    assert_eq!((stored.0.incoming_fees_msat, stored.1.outgoing_fees_msat), (30_000, 40_000));
}

#[test]
fn second_channel_neither_adds_an_allowance_nor_clears_a_penalty() {
    let mut line = Line::new(PolicyKind::Headroom);
    add_second_channels(&mut line.0[1], &[3]);
    let jams = line.fill_route(&[1, TARGET, 3], &build_request());
    assert_eq!(line.add_htlc(&[1, TARGET, 13], &build_request()).unwrap_err().rule, Rule::Collateral);
    jams.iter().for_each(|grants| line.resolve_htlc(grants, 15_000, false));
    assert!(line.0[1].describe_peer([13], 0).allowance < 0.5);
}

#[test]
fn trial_of_another_policy_leaves_the_scores_unchanged() {
    for policy in PolicyKind::ALL.into_iter().filter(|policy| *policy != PolicyKind::Headroom) {
        let (mut line, now_ms) = (Line::new(PolicyKind::Headroom), 20_000);
        line.settle_payments(&[1, TARGET], 100);
        let read_scores = |node: &Admission| {
            [1, TARGET].map(|id| (node.count_payments(id, now_ms), node.describe_peer([id], now_ms)))
        };
        let set_policy = |node: &mut Admission, policy| {
            node.reset_state(AdmissionConfig { policy, ..AdmissionConfig::default() }, node.reputation().clone())
        };
        let expected = read_scores(&line.0[0]);
        set_policy(&mut line.0[0], policy);
        let grants = line.add_htlc(&[1, TARGET], &Request { now_ms, ..build_request() }).unwrap();
        line.resolve_htlc_at(&grants, now_ms, 10, true);
        set_policy(&mut line.0[0], PolicyKind::Headroom);
        assert_eq!(read_scores(&line.0[0]), expected, "{policy}");
    }
}
