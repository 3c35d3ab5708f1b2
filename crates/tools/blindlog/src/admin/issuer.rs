//! An [`Issuer`] gives nodes and clients their certificates, or asks an outside authority to.

use std::time::Duration;

use anyhow::Result;
use config::Cluster;
use keeper_server::site_key::KeyFiles;
use net::pki::{self, Authority};

use crate::admin::bundle;
use crate::output::{counted, say};

/// How a folder comes by certificates.
pub enum Issuer {
    Here(Box<Authority>),
    ByRequest,
}

impl Issuer {
    pub fn of(cluster: &Cluster) -> Result<Self> {
        if pki::has_outside_authority(cluster) {
            return Ok(Self::ByRequest);
        }
        Ok(Self::Here(Authority::load(cluster)?.into()))
    }

    pub fn issue(&self, cluster: &Cluster, holders: &[&str], lifetime: Duration) -> Result<()> {
        if let Self::Here(authority) = self {
            holders.iter().try_for_each(|holder| authority.issue(cluster, holder, lifetime))?;
            return hand_out(cluster, holders);
        }
        say("Have your CA sign these requests, keeping all their extensions:");
        for holder in holders {
            say(format!("  {}", pki::request(cluster, holder)?.display()));
        }
        say(format!("Then run `blindlog cert accept --config {:?} FILE...`.", cluster.path()));
        Ok(())
    }
}

pub fn hand_out(cluster: &Cluster, holders: &[&str]) -> Result<()> {
    bundle::refresh(cluster)?;
    say(match holders {
        [one] => format!("{one} has a new certificate, in {:?}.", bundle::path(cluster, one)),
        _ => format!(
            "There are {}, each in its holder's folder under {:?}.",
            counted(holders.len(), "new certificate"),
            bundle::path(cluster, "")
        ),
    });
    let is_for_keeper = cluster.keepers().any(|keeper| holders.contains(&keeper.name.as_str()));
    for key in bundle::keepers_keys(cluster).iter().filter(|key| is_for_keeper && !key.exists()) {
        say(format!(
            "{key:?} is missing, and so no keeper's bundle has it. A keeper needs it too: get it \
             from another keeper, or from escrow."
        ));
    }
    if is_for_keeper {
        warn_of_missing_site_key(cluster);
    }
    Ok(())
}

/// Another administrator's folder may have made the key. Returns whether it is missing.
pub fn warn_of_missing_site_key(cluster: &Cluster) -> bool {
    let missing = cluster.site_key_check.filter(|&it| KeyFiles::of(cluster).key(it).is_none());
    if let Some(key) = missing {
        say(format!(
            "This folder does not have the site key {key}. Unless that has been retired, every \
             keeper needs it: get it from the folder that made it, from a keeper or from escrow."
        ));
    }
    missing.is_some()
}
