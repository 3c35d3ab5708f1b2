//! An etcd client with many connections, which sends a request again only if no server has begun it.

mod call;
mod endpoint;
mod etcd;
mod pool;
mod watch;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Args;
use crate::operation::{Failure, Operation, Outcome};
use crate::record::OperationId;
pub use call::Connection;
use pool::Pool;
pub use watch::Watch;

/// As in etcd's Go client.
const RETRY_PAUSE: Duration = Duration::from_millis(25);

pub struct Client {
    pool: Pool,
    prefix: String,
    timeout: Duration,
    sends_ids: bool,
}

impl Client {
    pub async fn connect(args: &Args) -> anyhow::Result<Arc<Self>> {
        let pool = Pool::open(endpoint::from_args(args)?, args).await?;
        let (prefix, sends_ids) = (args.key_prefix()?, args.request_ids);
        Ok(Arc::new(Self { pool, prefix, timeout: args.timeout, sends_ids }))
    }

    /// Returns once the store has said that the watch exists.
    pub async fn watch(&self, turn: u64, patient: u64) -> anyhow::Result<Watch> {
        let create = async {
            Watch::create(&*self.pool.connection(turn).await, &self.prefix, patient).await
        };
        Ok(timeout(self.timeout, create).await??)
    }

    /// Whether the server of a watch can have had all that was acknowledged. One that is cut off from
    /// its cluster still answers the pool's probes.
    pub async fn is_level(&self, connection: &Connection, patient: u64) -> bool {
        timeout(self.timeout, etcd::is_level(connection, &self.prefix, patient)).await == Ok(true)
    }

    /// How many records the patients at positions `from..to` have.
    pub async fn count(&self, turn: u64, from: u64, to: Option<u64>) -> Result<u64, Failure> {
        let count =
            async { etcd::count(&*self.pool.connection(turn).await, &self.prefix, from, to).await };
        Ok(timeout(self.timeout, count)
            .await
            .map_err(|_| Failure::Unknown("timed out".into()))??)
    }

    pub async fn perform(&self, id: OperationId, operation: Operation) -> Outcome {
        let deadline = Instant::now() + self.timeout;
        let (mut turn, mut is_repeated) = (id, false);
        loop {
            let connection = timeout_at(deadline, self.pool.connection(turn))
                .await
                .map_err(|_| Failure::Refused("not sent: no endpoint answers".into()))?;
            let (connection, prefix, sends_ids) = (&*connection, &*self.prefix, self.sends_ids);
            let exchange = etcd::Exchange { connection, prefix, id, sends_ids };
            let outcome = timeout_at(deadline, exchange.perform(operation))
                .await
                .map_err(|_| Failure::Unknown("timed out".into()))?;
            let Err(Failure::NotBegun(reason)) = outcome else { return outcome };
            if Instant::now() + 2 * RETRY_PAUSE > deadline {
                return Err(Failure::Refused(reason));
            }
            if std::mem::replace(&mut is_repeated, true) {
                sleep(RETRY_PAUSE).await;
            }
            turn += 1;
        }
    }
}
