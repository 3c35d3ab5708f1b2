//! `blindlog init`: turns a short description into the administrator's folder, with a bundle for
//! each machine and each client.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use membership::Configuration;
use net::pki;
use paxos::ClusterId;

use crate::admin::bundle;
use crate::admin::file::ClusterFile;
use crate::admin::issuer::Issuer;
use crate::commands::cert::{AuthoritySource, Lifetime};
use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// Your sites, providers, hosts and clients. Start from what --example prints
    #[arg(value_name = "DESCRIPTION", required_unless_present = "example")]
    description: Option<PathBuf>,
    /// Print a description to start from
    #[arg(long, exclusive = true)]
    example: bool,
    /// The administrator's folder, which must be new or empty, and on a trusted machine
    #[arg(long, value_name = "DIR", default_value = "cluster")]
    dir: PathBuf,
    // Gains secrecy against providers who pool their shares, and adds no byte to a share. Its cost
    // in time was not measured. Off because losing the key loses every record. Turn it on if two
    // providers could be compelled or broken into at once, and you can keep the key in escrow. See
    // journal/site-key.md.
    /// Make a site key, without which even all shares reveal nothing. Lose it, and lose the records
    #[arg(long)]
    site_key: bool,
    #[command(flatten)]
    authority: AuthoritySource,
    #[command(flatten)]
    lifetime: Lifetime,
}

pub fn run(args: Args) -> Result<()> {
    let Some(description) = &args.description else {
        say(config::EXAMPLE_DESCRIPTION.trim_end());
        return Ok(());
    };
    let text = config::lay_out(description, ClusterId(rand::random()))?;
    let mut file = ClusterFile::new(&text, args.dir.join("cluster.toml"))?;
    Configuration::check_size_of_first(&file.parse()?)?;
    let dir = args.dir.display();
    ensure!(
        folders::entries(&args.dir).with_context(|| format!("cannot read {dir}"))?.is_empty(),
        "{dir} is not empty, and may hold another cluster's keys; choose another --dir"
    );
    bundle::create_private_folder(&args.dir)?;

    // First what may be refused, so that the folder is still empty for a second try.
    args.authority.take_over(&file.parse()?)?;
    if args.site_key {
        file.create_site_key(&dealing::SiteKey::random(&mut rand::rng()))?;
    }
    file.create_keys(None)?;
    let cluster = file.parse()?;
    pki::write_whole(cluster.path(), &file.document.to_string(), 0o644)?;
    let holders = Vec::from_iter(pki::holders(&cluster));
    Issuer::of(&cluster)?.issue(&cluster, &holders, args.lifetime.get())?;

    say(format!(
        "\n1. Check the layout:  blindlog plan --config {dir}/cluster.toml\n\
         2. Copy each bundle to its own machine and to no other. Its blindlog.service says how to \
         start it.\n"
    ));
    for node in cluster.nodes() {
        say(format!("     {dir}/bundles/{:12} to {}", node.name, node.host()));
    }
    say(format!(
        "\n3. Watch it come up:  blindlog status --config {dir}/cluster.toml\n\n\
         Whoever has {dir}/ can read every record. Back it up, and keep it off the providers' machines."
    ));
    say("Put a copy of these in escrow now. New keepers need them if both sites are lost:");
    for key in bundle::keepers_keys(&cluster) {
        say(format!("     {}", key.display()));
    }
    if args.site_key {
        say("No record can be recovered without the site key.");
    }
    Ok(())
}
