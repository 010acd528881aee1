//! Answers the queries of operators and launchers.

use borsh::BorshSerialize;
use sablewire_ledger_client::protocol::{AdminRequest, LedgerStatus};
use sablewire_ledger_core::LedgerService;
use sablewire_proto::encode;

pub(super) fn build_admin_response(service: &LedgerService, replica_index: u64, request: AdminRequest) -> Vec<u8> {
    fn encode_success(value: impl BorshSerialize) -> Vec<u8> {
        encode(&Ok::<_, String>(value))
    }
    let state = service.state();
    match request {
        AdminRequest::GetStatus => encode_success(LedgerStatus {
            tick: state.tick(),
            is_ticking: state.is_ticking(),
            parameters: *state.parameters(),
            leader_index: replica_index,
            connection_count: service.connection_count() as u64,
            channel_count: state.channels().len() as u64,
            registration_count: state.registrations().len() as u64,
            graph_version: state.graph_version(),
            pending_transaction_count: service.pending_transaction_count() as u64,
            transaction_counts: state.transaction_counts(),
        }),
        AdminRequest::GetAccount(node_id) => encode_success(state.get_account(node_id)),
        AdminRequest::StartClock => encode_success(()),
        AdminRequest::ListAccounts => encode_success(Vec::from_iter(state.accounts())),
        AdminRequest::ListChannels => encode_success(Vec::from_iter(state.channels())),
    }
}
