//! The rules that can be removed one at a time.

use crate::RouteModel;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Every message but a forwarder's fulfill is sent after the state that it depends on is durable.
    SyncBeforeSend,
    /// An HTLC expires by the ledger's statement, not by the clock alone.
    ExpiryNeedsStatement,
    /// A payee accepts an unpaid removal only after its own release, or with the ledger's statement.
    RemovalNeedsJustification,
    /// A forwarder pays after it is paid, not at the fulfill.
    SettleFollowsUpstream,
    /// A node that holds the preimage does not fail the incoming HTLC.
    FulfilledIsNeverFailed,
    /// A fulfilled outgoing HTLC is kept past its expiry until the incoming one is resolved.
    KeepFulfilledCircuit,
    /// The same holds after a restart, which may have forgotten a fulfill.
    KeepRecoveredCircuit,
    /// A settle is passed on even for an HTLC that this node has released.
    SettleOverridesRelease,
    /// The ledger drops a claim from its submitter's incoming expiry on.
    ClaimHasDeadline,
    /// A payer refuses a release that omits an HTLC which an earlier one named.
    ReleaseIsIrrevocable,
    /// At a close, a release voids the HTLCs of older proofs.
    ReleaseVoidsOlderProofs,
    /// A node accepts no proof or release after it has submitted its evidence.
    FreezeAtClose,
    /// A force-close first signs the settles that the node has decided to pay.
    SignSettlesAtClose,
    /// On a closing channel the sender reports success at the registration, not at the fulfill.
    SenderAwaitsRegistration,
    /// A payee that missed its registration learns from the payout whether the payer's last proof settled the HTLC.
    ReconcilePayout,
    /// On a closing channel the sender reports success only if the peer's evidence does not release the HTLC.
    SenderReadsFinalRelease,
}

impl Rule {
    pub const ALL: [Self; 16] = [
        Self::SyncBeforeSend,
        Self::ExpiryNeedsStatement,
        Self::RemovalNeedsJustification,
        Self::SettleFollowsUpstream,
        Self::FulfilledIsNeverFailed,
        Self::KeepFulfilledCircuit,
        Self::KeepRecoveredCircuit,
        Self::SettleOverridesRelease,
        Self::ClaimHasDeadline,
        Self::ReleaseIsIrrevocable,
        Self::ReleaseVoidsOlderProofs,
        Self::FreezeAtClose,
        Self::SignSettlesAtClose,
        Self::SenderAwaitsRegistration,
        Self::ReconcilePayout,
        Self::SenderReadsFinalRelease,
    ];

    /// Returns a model without this rule, with the cheater and the closes against which the rule protects.
    pub fn build_model_without(self) -> RouteModel {
        let (cheater, max_close_count) = match self {
            Self::RemovalNeedsJustification => (Some(0), 0),
            Self::ReleaseIsIrrevocable | Self::ReleaseVoidsOlderProofs | Self::SettleFollowsUpstream => (Some(2), 0),
            Self::SignSettlesAtClose | Self::SenderAwaitsRegistration | Self::ReconcilePayout => (Some(1), 1),
            Self::FreezeAtClose | Self::SenderReadsFinalRelease => (Some(2), 1),
            _ => (None, 0),
        };
        RouteModel { cheater, removed_rule: Some(self), max_close_count }
    }
}
