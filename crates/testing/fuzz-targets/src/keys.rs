//! A keeper's disk key, and the keyring that it opens.

use config::Cluster;
use keeper_server::disk_key::{Source, unlock};
use segments::Keyring;

use crate::Target;
use crate::fixture::DEV;
use crate::real_files::{pack, scratch, unpack};

const KEEPER: &str = "keeper-a1";
const KEY_FILE: &str = "disk.key";
const FILE_KEY: [u8; 32] = [9; 32];

/// The input is a machine's folder, with the disk key and the data. A refusal changes no file, and
/// the keyring of one start is that of the next.
pub const KEYRINGS: Target = Target {
    name: "keyrings",
    seeds: || {
        let disk_key = Keyring::new([&[0x11; 32]]);
        let name = format!("data/{KEEPER}/{:08x}.keyring", disk_key.id());
        let cipher = disk_key.cipher_of(&[&disk_key.id().to_be_bytes()[..], &[0; 16]].concat());
        let keyring = cipher.unwrap().encrypt_whole(&FILE_KEY);
        let [present, next] = ["1", "2"].map(|digit| digit.repeat(64));
        let in_mid_rotation = format!("\u{feff}{next}\r\n{present}\r\n");
        let folder = |keys: String| {
            crate::join([KEY_FILE.into(), keys.into(), name.clone().into(), keyring.clone()])
        };
        vec![folder(present), folder(in_mid_rotation)]
    },
    feed: |input| {
        let machine = scratch();
        let machine = machine.path();
        unpack(input, machine);
        let cluster = Cluster::parse(&DEV.to_toml(), machine.join("cluster.toml")).unwrap();
        let (source, before) = (Source::File(machine.join(KEY_FILE)), pack(machine));
        let Ok(keyring) = unlock(&cluster, KEEPER, &source) else {
            assert!(pack(machine) == before);
            return false;
        };
        assert_eq!(unlock(&cluster, KEEPER, &source).unwrap().id(), keyring.id());
        let file = Keyring::new([&FILE_KEY]).draw_from_system().unwrap().encrypt_whole(b"record");
        keyring.decrypt_whole(&file).is_some()
    },
};
