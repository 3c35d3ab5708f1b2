//! A [`Wildcard`] is a prefix of keys in which `*` stands for any one segment, as in `patient/*/Observation/`.

/// It quotes parts of keys, so it lacks `Debug`.
#[derive(Clone, PartialEq, Eq)]
pub struct Wildcard(String);

impl Wildcard {
    /// `None` unless it has a `*`, and each is a whole segment with a `/` after it.
    pub fn parse(text: &str) -> Option<Self> {
        let mut starred = text.split_inclusive('/').filter(|it| it.contains('*')).peekable();
        (starred.peek().is_some() && starred.all(|it| it == "*/")).then(|| Self(text.into()))
    }

    /// Whether the range lies within one of the prefixes that this stands for. `range_end` is as in etcd.
    pub fn covers(&self, key: &[u8], range_end: &[u8]) -> bool {
        let rest = self.0.split_inclusive('/').try_fold(key, |rest, segment| match segment {
            "*/" => {
                let end = rest.iter().position(|&it| it == b'/').filter(|&end| end > 0)?;
                Some(&rest[end + 1..])
            }
            _ => rest.strip_prefix(segment.as_bytes()),
        });
        let prefix = rest.map(|rest| &key[..key.len() - rest.len()]);
        // The last byte is UTF-8's, so it is not 0xff.
        prefix.and_then(<[u8]>::split_last).is_some_and(|(last, stem)| {
            range_end != [0] && range_end.iter().le(stem.iter().chain(&[last + 1]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::tests::words;

    #[test]
    fn a_star_is_a_whole_segment_before_another() {
        for text in ["a/", "*", "a/*", "a*/", "a/**/", "a/*b/", "*/b*"] {
            assert!(Wildcard::parse(text).is_none(), "{text}");
        }
    }

    #[test]
    fn a_range_is_covered_only_if_every_key_in_it_is() {
        let (bounds, keys) = (words(b"\0/0a", 4), words(b"\0/0ab", 5));
        type Rule = fn(&[&[u8]]) -> bool;
        let rules: [(&str, Rule); 3] = [
            ("*/a", |it| matches!(it, [[_, ..], [b'a', ..], ..])),
            ("a/*/", |it| matches!(it, [b"a", [_, ..], _, ..])),
            ("*/*/", |it| matches!(it, [[_, ..], [_, ..], _, ..])),
        ];
        for (text, rule) in rules {
            let wildcard = Wildcard::parse(text).unwrap();
            let is_granted = |key: &Vec<u8>| rule(&Vec::from_iter(key.split(|&it| it == b'/')));
            assert!(keys.iter().all(|key| wildcard.covers(key, b"") == is_granted(key)), "{text}");
            assert!(wildcard.covers(b"a/a/", b"a/a0"), "{text}");
            for (start, end) in itertools::iproduct!(&bounds, &bounds) {
                let mut inside = keys.iter().filter(|&it| start <= it && (it < end || *end == [0]));
                assert!(
                    !wildcard.covers(start, end) || inside.all(is_granted),
                    "{start:?} {end:?}"
                );
            }
        }
    }
}
