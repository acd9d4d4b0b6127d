//! The run file of a relay on real sockets and a real disk.

use tangle_core::{RelayInfo, Roster, SecretKey, SignedRoster};
use tangle_relay::{RelayConfig, RelayServer};

/// The process may be killed, and lose its disk, as soon as another relay or the operator has seen the new version.
#[test]
fn the_run_file_has_a_roster_version_before_the_relay_uses_that_roster() {
    let (key, directory) = (SecretKey::from_bytes([1; 32]), tempfile::tempdir().unwrap());
    let relay = RelayInfo::new(key.public_key(), "127.0.0.1:1".into(), "a".into());
    let sign_roster = |version| {
        SignedRoster::sign(Roster::new(version, vec![relay.clone()]), &SecretKey::from_bytes([2; 32])).unwrap()
    };
    let config = RelayConfig { listen_address: Some("127.0.0.1:0".into()), ..RelayConfig::new(key, sign_roster(1)) };
    let (data_directory, run_path) = (directory.path().join("data"), directory.path().join("run"));
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let server = runtime.block_on(RelayServer::start(&config, &data_directory, &run_path)).unwrap();

    let roster = sign_roster(2);
    let text = server.get_handle().call(move |node, now, io| {
        assert!(node.offer_roster(now, io, roster).unwrap());
        std::fs::read_to_string(run_path).unwrap()
    });
    assert_eq!(text.unwrap().lines().nth(2), Some("2"));
    server.shut_down().unwrap();
}
