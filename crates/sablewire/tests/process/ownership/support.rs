//! Copies of a node, and requests to a process that may refuse them.

use std::net::SocketAddr;

use sablewire_node::Scope;
use serde_json::{Value, json};

use super::link_proxy::LinkProxy;
use crate::{network::*, testbed::*};

/// Puts a proxy between `node` and each ledger replica, from its next start on. `node.config` keeps the direct addresses.
pub fn insert_ledger_proxies(node: &mut Node) -> Vec<LinkProxy> {
    let addresses = &node.config.ledger.addresses;
    let proxies: Vec<_> = addresses.iter().map(|address| LinkProxy::start(address.parse().unwrap())).collect();
    let proxy_addresses: Vec<_> = proxies.iter().map(|proxy| proxy.address.to_string()).collect();
    node.set_config_value("ledger.addresses", proxy_addresses);
    proxies
}

/// Like [`insert_ledger_proxies`], for an unreplicated ledger.
pub fn insert_ledger_proxy(node: &mut Node) -> LinkProxy {
    insert_ledger_proxies(node).remove(0)
}

/// Copies the directory of `node`. The copy has other ports and a direct link to the ledger.
pub fn copy_node(node: &Node) -> Node {
    let copy_path = node.directory.with_file_name("copy");
    if node.process.is_some() {
        node.pause_process();
    }
    copy_directory(&node.directory, &copy_path);
    if node.process.is_some() {
        node.resume_process();
    }
    let mut copy = Node::load(copy_path.clone());
    for (key, port) in [("listen_address", 9900), ("api.listen_address", 9901)] {
        copy.set_config_value(key, SocketAddr::new(node.config.listen_address.ip(), port).to_string());
    }
    copy.set_config_value("ledger.addresses", node.config.ledger.addresses.clone());
    Node::load(copy_path)
}

pub fn has_exited(node: &mut Node) -> bool {
    node.process.as_mut().unwrap().child.try_wait().unwrap().is_some()
}

/// Waits until one of two processes of a node exits, which must be that of `superseded`.
#[track_caller]
pub fn assert_process_exits(superseded: &mut Node, owner: &mut Node) {
    wait_until("one of the two processes exits", || has_exited(superseded) || has_exited(owner));
    assert!(!has_exited(owner), "the process in {} has exited", owner.directory.display());
    assert_eq!(superseded.process.as_mut().unwrap().child.wait().unwrap().code(), Some(2));
}

/// Returns the response's body, which is an error object if the node refuses the request.
pub fn try_post(node: &Node, path: &str, body: &Value) -> Value {
    serde_json::from_str(&node.send_request(&node.read_token(Scope::Admin), "POST", path, &body.to_string()).1).unwrap()
}

/// Like [`try_post`].
pub fn try_get(node: &Node, path: &str) -> Value {
    serde_json::from_str(&node.send_request(&node.read_token(Scope::Admin), "GET", path, "").1).unwrap()
}

/// Pays a new invoice of `AMOUNT_MSAT`, waits until both ends have booked it, and returns it.
#[track_caller]
pub fn complete_payment(sender: &Node, receiver: &Node) -> TestInvoice {
    let invoice = receiver.create_invoice();
    assert_status(&sender.pay_invoice(&invoice), "settled");
    receiver.wait_for_invoice_status(&invoice, "settled");
    invoice
}

#[track_caller]
pub fn wait_for_funds<const N: usize>(testbed: &Testbed, nodes: [&Node; N], expected_funds: [u64; N]) {
    wait_for_value(
        &format!("the total funds are {expected_funds:?}"),
        || json!(nodes.map(|node| testbed.get_total_funds(node)).as_slice()),
        |funds| *funds == json!(expected_funds.as_slice()),
    );
}
