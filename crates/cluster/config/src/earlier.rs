//! What it takes to read a `cluster.toml` of format 2. Such a text may be committed in a log, or lie
//! in a bundle, so it opens whatever later rules say of it.

use std::borrow::Cow;

use toml_edit::Document;

pub const FORMAT: u32 = 2;

/// A second name that `cache_bytes` had.
pub const CACHE_BYTES: &str = "index_cache_bytes";

/// The text with today's names for its keys, and every line in its place.
pub fn with_present_names(text: &str) -> Cow<'_, str> {
    let span = || {
        let file = Document::parse(text).ok()?;
        file.get("tuning")?.as_table_like()?.key(CACHE_BYTES)?.span()
    };
    match text.contains(CACHE_BYTES).then(span).flatten() {
        Some(span) => [&text[..span.start], "cache_bytes", &text[span.end..]].concat().into(),
        None => text.into(),
    }
}
