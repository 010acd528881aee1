use sablewire_ledger::read_keys;

use super::*;

#[tokio::test]
async fn format_1_directory_opens_with_its_channels_and_balances() {
    let fixture_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../sablewire/tests/fixtures/format-1");
    let (directory, (_port, listen_address)) = (TempDir::new().unwrap(), reserve_port());
    copy_directory(&fixture_directory.join("ledger-data"), &directory.path().join("ledger-data"));
    for file_name in ["ledger.toml", "ledger.key", "ledger.key.used"] {
        fs::copy(fixture_directory.join(file_name), directory.path().join(file_name)).unwrap();
    }
    let config = LedgerConfig { listen_address, ..LedgerConfig::load(&directory.path().join("ledger.toml")).unwrap() };
    let keys = Arc::new(read_keys(&config.key_file).unwrap());
    let mut admin = AdminClient::new(keys.clone(), keys.node_id(), vec![listen_address.to_string()]);
    admin.timeout = TIMEOUT;
    // The second start reads what the first has converted.
    for _ in 0..2 {
        let _server = LedgerServer::start(config.clone()).unwrap();
        let status = admin.get_status().await.unwrap();
        assert_eq!((status.channel_count, status.transaction_counts.total()), (2, 7));
        let balances: Vec<_> =
            admin.list_accounts().await.unwrap().iter().map(|account| account.balance_msat.0).collect();
        assert_eq!(balances, [3_999_997_000, 3_999_997_000, 4_999_999_000]);
    }
}
