//! Names the HTLC that a drain or a close may have to wait for longest.

use sablewire_api::HtlcView;

/// Returns `None` if `htlcs` is empty.
pub fn describe_pending_htlcs(htlcs: &[HtlcView]) -> Option<String> {
    let HtlcView { id, scid, is_incoming, amount_msat, expiry_tick, .. } =
        htlcs.iter().max_by_key(|htlc| htlc.expiry_tick)?;
    Some(format!(
        "{} HTLCs are still pending, of which {} HTLC {id} of channel {scid} (amount_msat {amount_msat}) \
         expires last, at tick {expiry_tick}",
        htlcs.len(),
        if *is_incoming { "incoming" } else { "outgoing" },
    ))
}
