//! `blindlog backup`: brings a backup up to date, keeps it so, or verifies it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use backup::{Archive, Options, Owners, Place, Verified};
use bytesize::ByteSize;
use config::Cluster;

use crate::output::{counted, say};
use crate::process::signals;

const FOLLOWING_STALE_AFTER: Duration = Duration::from_secs(60);
/// A nightly run, with some slack.
const STALE_AFTER: Duration = Duration::from_secs(26 * 3600);

#[derive(clap::Args)]
#[command(after_help = "For S3, set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, with AWS_REGION \
                        or AWS_ENDPOINT_URL.")]
pub struct Args {
    /// The cluster's cluster.toml. Records are read with the client certificate in pki/ beside it
    #[arg(long, value_name = "FILE", required_unless_present_any = ["verify", "show_config"])]
    config: Option<PathBuf>,
    /// A folder, or s3://BUCKET/PREFIX. Whoever holds it can read nothing without the key
    #[arg(long, value_name = "PLACE")]
    to: Place,
    /// The backup's key. It is made if the file is absent and the backup is new
    #[arg(long, value_name = "FILE")]
    key_file: PathBuf,
    /// Keep following the cluster's changes, until SIGINT or SIGTERM
    #[arg(long)]
    follow: bool,
    /// Copy every record afresh, so that later times depend on nothing that is there now
    #[arg(long)]
    full: bool,
    /// Delete what is not needed to restore this far back, such as 30days [default: keep all]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    keep: Option<Duration>,
    /// The age at which status and the alerts call the backup stale [default: 26h, or 1min with --follow]
    #[arg(long, value_name = "TIME", value_parser = duration)]
    stale_after: Option<Duration>,
    /// Only read the whole backup, check it, and say which times it can restore. Needs no cluster
    #[arg(long, conflicts_with_all = ["follow", "full", "keep", "stale_after"])]
    verify: bool,
    /// Only print the last cluster.toml that was backed up. Needs no cluster
    #[arg(long, conflicts_with_all = ["follow", "full", "keep", "stale_after", "verify"])]
    show_config: bool,
}

pub async fn run(args: Args) -> Result<()> {
    if args.show_config {
        say(Archive::open(args.to, &args.key_file).await?.configuration().await?.trim_end());
        return Ok(());
    }
    let owners = Owners::of(&args.to, &args.key_file);
    if args.verify {
        let archive = Archive::open(args.to, &args.key_file).await?;
        let Verified { cluster, bytes, records, spans } = backup::verify(archive, say).await?;
        owners.check(cluster)?;
        let (bytes, records) = (ByteSize(bytes), counted(records, "record"));
        say(format!("The backup is whole: {bytes}, with {records} at its end.\n{spans}"));
        return Ok(());
    }
    let cluster = Cluster::load(&args.config.context("--config is missing")?)?;
    let usual = if args.follow { FOLLOWING_STALE_AFTER } else { STALE_AFTER };
    let options = Options {
        follows: args.follow,
        is_full: args.full,
        keep: args.keep,
        stale_after: args.stale_after.unwrap_or(usual),
        owners,
        say,
    };
    let archive = backup::open_for_writing(&cluster, args.to, &args.key_file, &options).await?;
    let (bytes, spans) =
        backup::back_up(&cluster, archive, options, signals::stop_request()?).await?;
    say(format!("The backup is up to date, after storing {}.\n{spans}", ByteSize(bytes)));
    Ok(())
}

/// `--keep 6m` may be meant as months, and would delete nearly everything.
pub fn duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit.eq_ignore_ascii_case("m")) {
        return Err("write `min` for minutes, or `months`".to_owned());
    }
    humantime::parse_duration(text).map_err(|error| error.to_string())
}
