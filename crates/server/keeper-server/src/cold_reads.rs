//! Reads from the bucket the values that requests wait for, on threads that nothing else waits for.
//! What the bucket does not give in time is asked of the other keepers as well.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use store::Reader;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::mailbox::Mail;

/// AWS gives 100 to 200 ms as the usual time of a small read from S3.
const PATIENCE: Duration = Duration::from_millis(250);

/// For all shards of the node. Each page takes a thread, and a few more if its values lie apart.
static PAGES: Semaphore = Semaphore::const_new(32);
const PAGE_VALUES_MAX: usize = 64;
const PAGE_BYTES: u64 = 1 << 20;

pub(crate) async fn serve(keeper: &Handle) -> Infallible {
    loop {
        if let Some(store) = keeper.look().await {
            serve_until_closed(&store, keeper).await;
        }
        sleep(buckets::PAUSE).await;
    }
}

async fn serve_until_closed(store: &Reader, keeper: &Handle) {
    let demand = store.demand();
    while poll_fn(|cx| demand.poll_cold(cx)).await {
        let Ok(place) = timeout(PATIENCE, PAGES.acquire()).await else {
            demand.pass_on(&demand.take_cold(usize::MAX, u64::MAX));
            _ = keeper.0.mailbox.send(Mail::Wake);
            continue;
        };
        let page = Arc::new(demand.take_cold(PAGE_VALUES_MAX, PAGE_BYTES));
        let (files, asked) = (store.cold_files(), page.clone());
        let fetch = spawn_blocking(move || {
            let _place = place;
            files.fetch(&asked)
        });
        let (demand, mailbox) = (demand.clone(), keeper.0.mailbox.clone());
        tokio::spawn(async move {
            if !matches!(timeout(PATIENCE, fetch).await, Ok(Ok(true))) {
                demand.pass_on(&page);
                _ = mailbox.send(Mail::Wake);
            }
        });
    }
}
