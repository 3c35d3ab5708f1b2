//! How a value lies in its file: [sealed](Sealed), and never beside a readable key.
//!
//! With `shamir` a sealed value has its key. That is stored as zeros, and encrypted after the value.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use dealing::{Sealed, Sealer, ValueKey};
use segments::{Cipher, Disk, Keyring};

use crate::v8;

const ENCRYPTED_KEY_BYTES: usize = ValueKey::BYTES + Cipher::OVERHEAD_BYTES;

#[derive(Clone)]
pub(crate) struct ValueFormat {
    pub sealer: Sealer,
    pub keyring: Keyring,
    pub disk: Arc<dyn Disk>,
}

impl ValueFormat {
    pub fn encode<'a>(&self, mut sealed: Cow<'a, [u8]>) -> io::Result<Cow<'a, [u8]>> {
        if let Some(place) = Sealed::place_of_key(&sealed) {
            let key = self.keyring.draw(&*self.disk)?.encrypt_whole(&sealed[place.clone()]);
            sealed = [&sealed[..], &key].concat().into();
            sealed.to_mut()[place].fill(0);
        }
        Ok(sealed)
    }

    /// None if its key does not decrypt.
    pub fn decode(&self, payload: Bytes) -> Option<Sealed> {
        let Some((sealed, key)) = split(&payload) else {
            return Sealed::parse(payload.clone())
                .or_else(|| Sealed::parse(v8::sealed(&payload, self.sealer).into_owned().into()));
        };
        let (place, key) = (Sealed::place_of_key(sealed)?, self.keyring.decrypt_whole(key)?);
        Sealed::parse([&sealed[..place.start], &key, &sealed[place.end..]].concat().into())
    }

    /// Gives a payload of format v8 its present form, and leaves any other as it is.
    pub fn convert<'a>(&self, payload: &'a [u8]) -> io::Result<Cow<'a, [u8]>> {
        match split(payload) {
            Some(_) => Ok(payload.into()),
            None => self.encode(v8::sealed(payload, self.sealer)),
        }
    }
}

/// The value and its encrypted key, if it has one.
fn split(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let parts = payload.split_at(payload.len().checked_sub(ENCRYPTED_KEY_BYTES)?);
    Sealed::is_well_formed(parts.0).then_some(parts)
}
