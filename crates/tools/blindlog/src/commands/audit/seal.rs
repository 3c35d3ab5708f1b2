//! A [`Seal`] stands for the whole trail at one moment. Whoever holds every key of the cluster could
//! rewrite the trail and its chain, but not a seal that is kept elsewhere.

use std::pin::pin;

use anyhow::{Result, ensure};
use backup::Time;
use futures_util::TryStreamExt;
use trail::{Event, Link, Purpose, Query};
use transfer::{Source, is_out_of_space};

use crate::output::{counted, say};

/// For each shard: how many pages it has ever had, and the link of the last.
#[derive(Clone)]
pub struct Seal(Vec<(u64, Link)>);

pub async fn verify(shards: &[Source], earlier: Option<Seal>) -> Result<()> {
    ensure!(
        earlier.as_ref().is_none_or(|it| it.0.len() == shards.len()),
        "that seal is of a cluster with another number of shards"
    );
    let query = Query::to(Purpose::Verify);
    let (mut seal, mut flaws) = (Seal(Vec::new()), Vec::new());
    let mut is_sealed = true;
    for (shard, source) in shards.iter().enumerate() {
        let opening = match source.search_pages(&query, 0..0).await {
            // Only the opening of a check adds a page.
            Err(error) if is_out_of_space(&error) => {
                is_sealed = false;
                source.search_pages(&Query::to(Purpose::Copy), 0..0).await?
            }
            opening => opening?,
        };
        let (mut search, mut last) =
            (pin!(source.search_trail(&query, opening)), Default::default());
        while let Some(found) = search.try_next().await? {
            flaws.extend(super::flaw(shard, &found));
            for (who, events) in found.pages.iter().flat_map(|it| &it.sheets) {
                for event in Event::all(events) {
                    say(format!(
                        "Shard {shard} was full, and has discarded calls of {:?}, which had the most, up to {}.",
                        who.client,
                        Time(event?.ending.time_ms)
                    ));
                }
            }
            last = found;
        }
        seal.0.push(last.link.map_or_else(Default::default, |link| (last.next, link)));
        say(match last.next.saturating_sub(last.kept.start) {
            0 => format!("Shard {shard} has no trail."),
            pages => format!(
                "Shard {shard} has {}, from {} on.",
                counted(pages as usize, "page"),
                Time(last.oldest_ms)
            ),
        });
        let Some((pages @ 1.., link)) = earlier.as_ref().map(|it| it.0[shard]) else { continue };
        let found = source.search_pages(&query, pages - 1..pages).await?;
        if found.kept.start >= pages {
            flaws
                .push(format!("shard {shard} no longer keeps any of the trail that has that seal"));
        } else if pages <= found.kept.end && found.link.is_none() && !found.is_broken {
            flaws.push(format!(
                "shard {shard} lacks the page of that seal: it has been tampered with, or was full \
                 and has discarded its older seals"
            ));
        } else if (found.next, found.link) != (pages, Some(link)) {
            flaws.push(format!("the trail of shard {shard} is not the one that has that seal"));
        }
    }
    ensure!(flaws.is_empty(), "{}", flaws.join("\n"));
    say(match is_sealed {
        true => format!(
            "The trail is whole. Keep this elsewhere, and give it to the next check:\n--seal {seal}"
        ),
        false => {
            "The trail is whole. The disks have no room for a new seal, so keep the last.".into()
        }
    });
    Ok(())
}

impl std::fmt::Display for Seal {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        let parts = self.0.iter().map(|(pages, link)| format!("{pages}:{}", hex::encode(link)));
        to.write_str(&Vec::from_iter(parts).join(","))
    }
}

impl std::str::FromStr for Seal {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let part = |text: &str| {
            let (pages, link) = text.trim().split_once(':')?;
            Some((pages.parse().ok()?, hex::decode(link).ok()?.try_into().ok()?))
        };
        let parts = text.split(',').map(part).collect::<Option<_>>();
        parts.map(Self).ok_or("give a whole seal, as `blindlog audit --verify` printed it")
    }
}
