//! What a node says of the program that it runs.

use std::fmt;

use serde::{Deserialize, Serialize};

/// It has only numbers, since an acceptor's is shown to operators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    number: [u32; 3],
    /// The newest that it speaks.
    pub protocol: u32,
}

impl Release {
    pub fn own() -> Self {
        let number = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        let number = number.map(|it| it.parse().expect("cargo has checked it"));
        Self { number, protocol: *config::PROTOCOLS.end() }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.number;
        write!(f, "{major}.{minor}.{patch}")
    }
}
