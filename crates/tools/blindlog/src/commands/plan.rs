//! `blindlog plan`: explains a layout. One that breaks a promise fails to load, with the reasons.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use config::{Cluster, Load, Plan};

use crate::output::say;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster.toml to check. No node need be running
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The peak rate to size links for
    #[arg(long, value_name = "N", default_value_t = Load::default().writes_per_second)]
    writes_per_second: u64,
    /// The mean rate over a month, for traffic and history [default: a tenth of the peak]
    #[arg(long, value_name = "N")]
    mean_writes_per_second: Option<u64>,
    /// How many reads come with each write, for cores and the audit trail
    #[arg(long, value_name = "N", default_value_t = Load::default().reads_per_write)]
    reads_per_write: f64,
    /// The size of a typical record
    #[arg(long, value_name = "SIZE", default_value_t = ByteSize(Load::default().record_bytes))]
    record_size: ByteSize,
    /// The size of all current records together, to size disks for [default: 2TB]
    #[arg(long, value_name = "SIZE")]
    live_size: Option<ByteSize>,
    /// The speed of a machine's link or disk, whichever is slower, to time repairs for
    #[arg(long, value_name = "MBIT/S", default_value_t = Load::default().link_megabits)]
    link_speed: u64,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.record_size.0 > 0, "--record-size must be more than 0");
    ensure!((0.0..=1e9).contains(&args.reads_per_write), "--reads-per-write must be 0 or more");
    ensure!(args.link_speed > 0, "--link-speed must be more than 0");
    ensure!(
        args.mean_writes_per_second <= Some(args.writes_per_second),
        "--mean-writes-per-second is above the peak, which --writes-per-second gives"
    );
    let cluster = Cluster::load(&args.config)?;
    let load = Load {
        writes_per_second: args.writes_per_second,
        mean_writes_per_second: args.mean_writes_per_second,
        reads_per_write: args.reads_per_write,
        link_megabits: args.link_speed,
        record_bytes: args.record_size.0,
        live_bytes: args.live_size.map_or(Load::default().live_bytes, |size| size.0),
    };
    say(Plan::new(&cluster, load).to_string().trim_end());
    // A file of an earlier format loads with these, since a cluster may be running on it.
    let slips = String::from_iter(cluster.slips().iter().map(|slip| format!("\n  - {slip}")));
    ensure!(slips.is_empty(), "{} needs correcting:{slips}", args.config.display());
    Ok(())
}
