//! The books, through the command line.

use sablewire_api::format_date;
use sablewire_proto::Timestamp;
use serde_json::{Value, json};

use crate::{network::*, testbed::*};

/// Waits until the node's movements sum to its funds, and returns them.
#[track_caller]
pub fn reconcile_books(testbed: &Testbed, node: &Node) -> Vec<Value> {
    let is_balanced = |page: &Value| {
        let funds_msat = testbed.get_total_funds(node) - get_integer(&testbed.get_account(node), "/fee_paid_msat");
        let amounts =
            page["items"].as_array().unwrap().iter().map(|movement| movement["amount_msat"].as_i64().unwrap());
        amounts.sum::<i64>() == funds_msat.cast_signed()
    };
    let list = || node.run_json_command(&["listmovements", "--limit", "1000"]);
    wait_for_value("the movements sum to the funds", list, is_balanced)["items"].as_array().unwrap().clone()
}

/// Omits the ledger's fees, whose grouping depends on the heartbeats.
fn summarize(movements: &[Value]) -> Vec<(&str, i64)> {
    let pairs = movements
        .iter()
        .map(|movement| (movement["kind"].as_str().unwrap(), movement["amount_msat"].as_i64().unwrap()));
    pairs.filter(|(kind, _)| *kind != "ledger_fees").collect()
}

#[test]
fn movements_sum_to_the_funds_through_a_restart_a_close_a_transfer_and_a_restore() {
    let (testbed, [alice, mut bob, carol]) = Testbed::create_chain(["alice", "bob", "carol"]);
    let invoice = carol.create_invoice_with(json!({"amount_msat": AMOUNT_MSAT, "label": "=1+1, \"x\""}));
    assert_status(&alice.pay_invoice(&invoice), "settled");
    carol.wait_for_invoice_status(&invoice, "settled");
    bob.restart();
    bob.wait_for_channels(2);
    bob.create_backup();
    assert_status(&alice.pay_invoice(&carol.create_invoice()), "settled");
    [&bob, &carol].iter().for_each(|node| node.wait_for_htlc_count(0));
    bob.restore_backup();
    bob.restart();
    bob.wait_for_channels(2);
    reconcile_books(&testbed, &bob);
    bob.run_command(&["closechannel", "2", "--wait"]);
    bob.run_command(&["transfer", &carol.node_id.to_string(), "7000"]);

    let [initial, push] = [INITIAL_BALANCE_MSAT, CAPACITY_MSAT / 2].map(u64::cast_signed);
    let movements = reconcile_books(&testbed, &bob);
    let mut expected = vec![("opening_balance", initial), ("channel_open", push), ("channel_open", -push)];
    expected.extend([("routing_income", 1111), ("adjustment", 1111), ("channel_close", 0), ("transfer_out", -7000)]);
    assert_eq!(summarize(&movements), expected);
    let movements = reconcile_books(&testbed, &carol);
    let mut expected = vec![("opening_balance", initial), ("channel_open", push)];
    expected.extend([("receipt", 1_000_000), ("receipt", 1_000_000), ("channel_close", 0), ("transfer_in", 7000)]);
    assert_eq!(summarize(&movements), expected);

    let receipt = movements.iter().find(|movement| movement["kind"] == "receipt").unwrap();
    let end_ms = (get_integer(receipt, "/time_ms") + 1).to_string();
    let page = carol.run_json_command(&["listmovements", "--end-ms", &end_ms, "--reverse", "--limit", "1"]);
    assert_eq!(page["items"][0]["balance_msat"], receipt["balance_msat"]);
    let time = format_date(Timestamp(get_integer(receipt, "/time_ms")));
    let table = carol.run_command(&["listmovements", "--kind", "receipt", "--start", &time, "--end", "2999-01-01"]);
    assert!(table.lines().count() == 3 && table.contains(&time), "{table}");
    assert_eq!(carol.run_command(&["listmovements", "--kind", "receipt", "--end", &time]).lines().count(), 1);
    let export = carol.run_command(&["listmovements", "--csv"]);
    let rows = Vec::from_iter(export.lines());
    let mut columns = Vec::from_iter(rows[0].strip_prefix("time,").unwrap().split(','));
    columns.sort_unstable();
    assert!(receipt.as_object().unwrap().keys().eq(&columns) && rows.len() == 1 + movements.len(), "{export}");
    let row = rows[1 + get_integer(receipt, "/index") as usize];
    assert!(row.starts_with(&time), "{row}");
    assert!(row.ends_with(&format!(",0,0,0,,,{},\"'=1+1, \"\"x\"\"\"", invoice.payment_hash)), "{row}");
}
