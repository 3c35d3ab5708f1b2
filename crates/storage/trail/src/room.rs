//! Decides which page goes next, and takes it out of its chain.

use bytes::Bytes;
use store::{Result, Transaction};

use crate::account::{Account, Accounts, Owner};
use crate::ledger::{APPEND, Extent, FILTER, malformed, row_key};

/// The seal that a check is given, and the one that it makes.
const SEALS_MIN: u64 = 2;

/// The trail while pages are being removed. The caller saves the extent.
pub struct Shrinking<'a> {
    pub tx: &'a mut Transaction,
    pub extent: Extent,
    /// Read when the first page has to go.
    accounts: Option<Accounts>,
}

impl<'a> Shrinking<'a> {
    pub fn new(tx: &'a mut Transaction, extent: Extent) -> Self {
        Self { tx, extent, accounts: None }
    }

    /// The largest account loses a page. The oldest page of all goes instead, which is `first`'s, if
    /// its account is about as large. Pages without an owner count as one account.
    pub fn make_room(&mut self, first: Option<Owner>) -> Result<()> {
        let (extent, accounts) = (self.extent, self.accounts()?);
        let alike = match first.as_ref().and_then(|it| accounts.get(it)) {
            Some(own) if own.emptied.is_some() => u64::MAX,
            Some(own) => own.bytes + own.bytes / 4,
            None => extent.bytes.saturating_sub(accounts.values().map(|it| it.bytes).sum()),
        };
        let may_lose = |it: &(&Owner, &Account)| *it.0 != Owner::Seals || it.1.pages() > SEALS_MIN;
        let largest = accounts.iter().filter(may_lose).max_by_key(|it| it.1.bytes);
        match largest.filter(|it| it.1.bytes > alike).map(|it| it.0.clone()) {
            Some(largest) => self.take_oldest_of(&largest, true),
            None => self.drop_first(first),
        }
    }

    /// Drops the oldest page of all, which is `owner`'s.
    pub fn drop_first(&mut self, owner: Option<Owner>) -> Result<()> {
        if let Some(owner) = owner {
            return self.take_oldest_of(&owner, false);
        }
        self.remove(self.extent.first, false)?;
        self.extent.first += 1;
        self.find_first()
    }

    /// Drops a page that a restore brought which has since been cleared or repeated, if any is left.
    pub fn drop_stray(&mut self) -> Result<()> {
        let extent = self.extent;
        let stray = self.accounts()?.keys().find(|it| extent.is_stray(it)).cloned();
        self.extent.chains.has_strays = stray.is_some();
        stray.map_or(Ok(()), |it| self.take_oldest_of(&it, false))
    }

    fn take_oldest_of(&mut self, owner: &Owner, is_marked: bool) -> Result<()> {
        let mut account = self.accounts()?.remove(owner).ok_or_else(malformed)?;
        let emptied = account.emptied.take();
        if let Some(number) = emptied {
            self.remove(number, false)?;
        }
        if is_marked || emptied.is_none() {
            let (number, listed_bytes) = account.take_page(self.tx, owner)?;
            self.extent.bytes = self.extent.bytes.saturating_sub(listed_bytes);
            self.remove(number, is_marked)?;
            account.emptied = is_marked.then_some(number);
        }
        account.save(self.tx, owner);
        self.accounts()?.extend(account.oldest().map(|_| (owner.clone(), account)));
        self.find_first()
    }

    fn find_first(&mut self) -> Result<()> {
        if self.extent.first >= self.extent.unowned_end() {
            let oldest = self.accounts()?.values().filter_map(Account::oldest).min();
            self.extent.first = oldest.unwrap_or(self.extent.end);
        }
        Ok(())
    }

    /// Removes a page's filter, and its events or the whole of it.
    fn remove(&mut self, number: u64, keeps_head: bool) -> Result<()> {
        let Self { tx, extent, .. } = self;
        for kind in [APPEND, FILTER] {
            let key = row_key(kind, number);
            let Some(row) = tx.get_uncharged(&key)? else { continue };
            let old = row.footprint(&key);
            extent.bytes = extent.bytes.saturating_sub(old.bytes() as u64);
            match keeps_head && kind == APPEND {
                true => {
                    extent.bytes += tx.replace(&key, old, row.head(), Bytes::new()).bytes() as u64
                }
                false => tx.remove(&key, old),
            }
        }
        Ok(())
    }

    fn accounts(&mut self) -> Result<&mut Accounts> {
        let accounts = self.accounts.take().map_or_else(|| Account::all(self.tx), Ok)?;
        Ok(self.accounts.insert(accounts))
    }
}
