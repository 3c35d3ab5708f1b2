//! Values that are sealed on arrival.

use bytes::Bytes;
use config::Tuning;
use dealing::Sealer;
use paxos::{Quorums, Sharing};
use records::{Rejection, Request, ResponseLimit, Sealing};

use crate::rig::*;

fn seal(request: &Request, sealer: Sealer, value_bytes_min: usize) -> Bytes {
    let mut command = Vec::new();
    let sealing = Sealing { sealer, value_bytes_min };
    request.clone().seal_within(ResponseLimit::Full, sealing, &mut rand::rng(), &mut command);
    command.into()
}

fn value(bytes: usize) -> Bytes {
    Vec::from_iter((0..bytes).map(|at| at as u8)).into()
}

#[test]
fn values_on_either_side_of_the_least_length_come_back_as_they_were_sent() {
    let (mut rig, lengths) = (Rig::new(FOREVER), [0, 1, 1023, 1024, 1025, 8192, 200_000]);
    for length in lengths {
        let nested = txn([put("outer", value(length)), txn([put("inner", value(length + 1))])]);
        for request in [put("alone", value(length)), nested] {
            let command = seal(&request, Sealer::default(), 1024);
            assert!(Request::decode(command.clone()).unwrap().encode() == request.encode());
            rig.execute(vec![command]).remove(0).unwrap();
        }
        rig.commit();
        for (key, length) in [("alone", length), ("outer", length), ("inner", length + 1)] {
            assert!(rig.value_at(key, 0) == Ok(Some(value(length))), "{key} of {length} bytes");
        }
    }
}

#[test]
fn each_sealing_draws_a_key_and_leaves_no_plaintext() {
    let request = put("key", vec![7; 2000]);
    let [one, other] = [(); 2].map(|()| seal(&request, Sealer::default(), 1024));
    assert!(one[one.len() - 100..] != other[other.len() - 100..]);
    assert!(!one.windows(8).any(|piece| piece == [7; 8]));
}

#[test]
fn the_leader_keeps_in_the_header_what_its_own_tuning_hides() {
    let tuning = Tuning { separate_value_bytes: 4096, ..Tuning::default() };
    let mut rig = Rig::tuned(FOREVER, tuning);
    rig.execute(vec![seal(&put("key", value(2000)), Sealer::default(), 1024)]).remove(0).unwrap();
    rig.commit();
    assert!(rig.value_at("key", 0) == Ok(Some(value(2000))));
    assert!(
        rig.reader.snapshot().entries(Default::default(), usize::MAX).unwrap()[0].values.is_empty()
    );
}

#[test]
fn a_value_that_was_sealed_for_another_sharing_is_rejected() {
    let other = Sealer::new(Sharing::Shamir, Quorums::new(7, 3, 5, 5).unwrap());
    let outcomes = Rig::new(FOREVER).execute(vec![seal(&put("key", value(2000)), other, 1024)]);
    assert!(outcomes == [Err(Rejection::Malformed)]);
}
