//! Splits an entry into shares, and rebuilds it from enough of them.
//!
//! Only keepers link this crate. It trusts the entries that it deals, and nothing about the
//! shares that it is handed except that each came from the acceptor whose number it bears.
//!
//! # The format
//!
//! A dealing is for life, so these bytes may never change. All sharing is by polynomials of
//! degree below t, one for each byte, over GF(2^8) modulo 0x11d. The share numbered x holds
//! their values at x: first those of the batch's polynomials, then 32 of the seed's. Each
//! polynomial is fixed by its values at t *anchors*:
//!
//! ```text
//!                    x = 0         x = 1 .. t-1       x = t
//! seed               the seed      masks
//! batch, `shamir`    seal(batch)   seal(zeros)
//! batch, `ssms`                    seal(stripe x)     seal(stripe t)
//! ```
//!
//! The masks and the sealing key come from the seed by HKDF-SHA-256, each under its own label
//! and bound to the mode, t and the tag. To seal is to encrypt by AES-256-GCM, with x as the
//! nonce and the tag as associated data. The batch is first padded to fill its stripes. If there
//! is a [`SiteKey`], HKDF takes the seed followed by that key, and nothing else differs. A share does
//! not say which key that was, so rebuilding tries each that the caller [accepts](Dealer::accepting).
//!
//! # Why t - 1 shares reveal nothing but a length
//!
//! Choosing t - 1 values at random is the same as choosing t - 1 coefficients, so with random
//! masks this would be Shamir's scheme, and any t - 1 shares of the seed would be uniform. Our
//! masks derive from the very secret that they hide, so that a dealing can be repeated. An
//! ordinary pseudorandom function promises nothing in that circle; we take HKDF to be a random
//! oracle. Then masks and key are independent and uniform to anyone who has not already put the
//! seed into it, and the shares give no better way to do so than guessing 256 bits. Without
//! the key, all that is sealed looks random, whatever the batch. So a guess at the *seed* can be
//! tested, and a guess at a *record* cannot. Secrecy is computational in both modes.
//!
//! # Why a rebuilt entry is never wrong
//!
//! It must open under the key of the rebuilt seed, which fewer than t acceptors can disturb but
//! not learn or choose. Any t that collude can read a dealing, and could replace it too.
//!
//! # What a site key adds
//!
//! Any t shares still give the seed and the sealed batch. But the sealing key then takes 256
//! more bits that were never dealt, so all n shares together can neither open the batch, nor test
//! a guess at it, nor seal another.

mod dealer;
mod entry;
mod keys;
mod polynomial;
mod rebuild;
mod sealed;
mod secret;
mod signing;
mod value;

pub use dealer::Dealer;
pub use entry::{Entry, Plaintext, Seed};
pub use rebuild::{RebuildError, Rebuilt};
pub use sealed::{Sealed, Sealer, ValueKey, size_class};
pub use secret::{ShardKey, SiteKey};
pub use signing::{SigningKey, VerifyingKey};
pub use value::{RebuiltValue, Rekeying, Value, ValueRef};
