//! Pays a node without an invoice, by making up the one that its receiver will create. See journal/keysend.md.

use rand::Rng;
use sablewire_api::{CommandError, PaymentOptions, PaymentView};
use sablewire_proto::{
    NodeId, PaymentSecret, Timestamp,
    crypto::Keyring,
    encode,
    invoice::{Invoice, derive_keysend_preimage, set_repeat_flag},
    lock::LockKind,
};

use crate::{Switch, receiving::compute_default_claim_window_ms};

/// A keyed request may repeat one from this long ago, which a data loss has dropped. Its failure is then an unknown outcome.
pub(crate) const MAX_REPEAT_DELAY_MS: u64 = 86_400_000;
/// Exceeds the longest `timeout_seconds`. The node keeps the key for at least this long.
const LIFETIME_MS: u64 = 2 * 86_400_000;

/// Uses no key of the invoices' secrets, since the node shows the secret of any hash for which it is asked to create an invoice.
fn derive_keysend_secret(keyring: &dyn Keyring, receiver: NodeId, idempotency_key: &str) -> PaymentSecret {
    let keysend_key = blake3::keyed_hash(&keyring.circuit_key(), b"keysends");
    let hash = blake3::keyed_hash(keysend_key.as_bytes(), &encode(&(receiver, idempotency_key)));
    PaymentSecret(*hash.as_bytes().first_chunk().expect("a hash is longer than a PaymentSecret"))
}

impl Switch {
    /// Returns whether a keysend that can still be repeated may be from a lost period.
    pub(crate) fn may_have_lost_keysends(&self) -> bool {
        let end = self.state.recovery.lost_period().end;
        self.has_known_loss() && self.context.clock.wall_time() < end.add_ms(MAX_REPEAT_DELAY_MS)
    }

    /// Like [`Self::send_payment`], for `options.amount_msat` to `receiver`.
    pub fn send_keysend(&mut self, receiver: NodeId, options: PaymentOptions) -> Result<PaymentView, CommandError> {
        let reject = |message: &str| Err(CommandError::InvalidArgument(message.into()));
        let Some(amount_msat) = options.amount_msat else { return reject("a keysend needs amount_msat") };
        if options.max_expiry_tick.is_some() {
            return reject("a keysend cannot be the leg of a swap; omit max_expiry_tick");
        }
        let (context, key) = (&mut self.context, options.idempotency_key.as_deref());
        let now = context.clock.wall_time();
        // A repeat has the same hash even after a data loss, so the receiver accepts only one of them.
        let (payment_secret, created_at_ms) = match key {
            Some(key) => (
                derive_keysend_secret(&*context.keyring, receiver, key),
                Timestamp(now.0.saturating_sub(MAX_REPEAT_DELAY_MS)),
            ),
            None => (PaymentSecret(context.rng.random()), now),
        };
        let earlier_payment = key.and_then(|key| self.state.payments.find_by_key(key));
        let may_be_repeat = key.is_some() && (!self.context.is_disk_verified || self.may_have_lost_keysends());
        let payment_secret = set_repeat_flag(payment_secret, may_be_repeat);
        let invoice = Invoice {
            receiver,
            payment_hash: derive_keysend_preimage(&receiver, &payment_secret).compute_hash(),
            payment_secret,
            amount_msat,
            created_at_ms,
            expires_at_ms: earlier_payment.map_or(now.add_ms(LIFETIME_MS), |record| record.invoice_expiry),
            hold_ms: 0,
            description: String::new(),
            lock_kind: LockKind::Attempt,
            min_claim_window_ms: Some(compute_default_claim_window_ms(amount_msat)),
        };
        self.start_payment(invoice, options, true)
    }
}
