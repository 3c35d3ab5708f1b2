//! Reads single values of `cluster.toml`. What is refused here is reported with its line.

use std::time::Duration;

use bytesize::ByteSize;
use paxos::{ClusterId, KeyCheck, Slot};
use serde::de::value::StringDeserializer;
use serde::de::{Deserialize, Deserializer, Error};

use crate::{Place, PublicKey};

/// More means "no limit", and would overflow in sums. It is not refused, since a log may have committed it.
const BYTES_MAX: u64 = 1 << 56;
const TIME_MAX: Duration = Duration::from_secs(500 * 366 * 86_400);

/// A span of time such as "700ms", which may be zero.
pub fn delay<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    humantime::parse_duration(&text(input)?)
        .map(|time| time.min(TIME_MAX))
        .map_err(|_| Error::custom(r#"write a time with its unit, such as "700ms" or "5s""#))
}

/// A span of time above zero.
pub fn duration<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    let time = delay(input)?;
    if time.is_zero() { Err(Error::custom("write a time above zero")) } else { Ok(time) }
}

pub fn some_duration<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    duration(input).map(Some)
}

/// A number of bytes above zero, such as "64MiB".
pub fn size<'de, D: Deserializer<'de>, T: TryFrom<u64>>(input: D) -> Result<T, D::Error> {
    let size = text(input)?.parse().ok().filter(|&ByteSize(bytes)| bytes > 0);
    size.and_then(|ByteSize(bytes)| bytes.min(BYTES_MAX).try_into().ok())
        .ok_or_else(|| Error::custom(r#"write a size above zero, such as "64MiB""#))
}

/// Offsets in a file have 32 bits, and a file takes one more batch and a table once it is full.
pub fn file_size<'de, D: Deserializer<'de>>(input: D) -> Result<u64, D::Error> {
    Some(size(input)?)
        .filter(|&bytes| bytes <= bytesize::GIB)
        .ok_or_else(|| Error::custom(r#"write a size of at most "1GiB""#))
}

/// A batch and the transaction that ends it must fit in one frame of 128 MiB. A larger size is
/// lowered and not refused, since a log may have committed it.
pub fn batch_size<'de, D: Deserializer<'de>>(input: D) -> Result<usize, D::Error> {
    size(input).map(|bytes: usize| bytes.min(32 << 20))
}

pub fn some_size<'de, D: Deserializer<'de>>(input: D) -> Result<Option<u64>, D::Error> {
    size(input).map(Some)
}

/// A bucket, or a folder by its whole path.
pub fn some_place<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Place>, D::Error> {
    let is_plain = |part: &str| {
        !matches!(part, "" | "." | "..")
            && part.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
    };
    match text(input)?.parse().map_err(Error::custom)? {
        Place::Folder(folder) if !folder.is_absolute() => {
            Err(Error::custom("give a folder's whole path, or s3://BUCKET/PREFIX"))
        }
        Place::S3 { bucket, prefix }
            if !is_plain(&bucket) || !prefix.is_empty() && !prefix.split('/').all(is_plain) =>
        {
            Err(Error::custom(
                "write s3://BUCKET/PREFIX in letters, digits, '.', '_' and '-'. Credentials and \
                 the endpoint go in the node's environment",
            ))
        }
        place => Ok(Some(place)),
    }
}

/// A whole number above zero.
pub fn count<'de, D: Deserializer<'de>, T: TryFrom<u64>>(input: D) -> Result<T, D::Error> {
    let count = Some(u32::deserialize(input)?).filter(|&count| count > 0);
    count
        .and_then(|count| u64::from(count).try_into().ok())
        .ok_or_else(|| Error::custom("write a number above zero"))
}

/// One slot for each shard, in a list unless there is only one.
pub fn slots<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Slot>, D::Error> {
    let list = match toml::Value::deserialize(input)? {
        list @ toml::Value::Array(_) => list,
        one => vec![one].into(),
    };
    list.try_into()
        .map_err(|_| Error::custom("write a slot's number, or a list of one for each shard"))
}

/// Hexadecimal, because TOML's integers stop at 63 bits.
pub fn cluster_id<'de, D: Deserializer<'de>>(input: D) -> Result<ClusterId, D::Error> {
    hexadecimal(input, "the cluster's id").map(ClusterId)
}

pub fn key_check<'de, D: Deserializer<'de>>(input: D) -> Result<Option<KeyCheck>, D::Error> {
    hexadecimal(input, "the key's check, and never the key itself,").map(|it| Some(KeyCheck(it)))
}

pub fn key_check_or_none<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<Option<KeyCheck>>, D::Error> {
    match String::deserialize(input)? {
        text if text == "none" => Ok(Some(None)),
        text => key_check(StringDeserializer::new(text)).map(Some),
    }
}

pub fn public_key<'de, D: Deserializer<'de>>(input: D) -> Result<Option<PublicKey>, D::Error> {
    hex::FromHex::from_hex(String::deserialize(input)?)
        .map(|bytes| Some(PublicKey(bytes)))
        .map_err(|_| Error::custom("write the public key as 64 hexadecimal digits"))
}

/// A name becomes a folder and the DNS name in a certificate, so it must be fit for both.
pub fn name<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    let name = String::deserialize(input)?;
    let is_fit = name.len() <= 63
        && name.starts_with(|c: char| c.is_ascii_lowercase())
        && !name.ends_with('-')
        && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-');
    if is_fit {
        Ok(name)
    } else {
        Err(Error::custom(r#"use up to 63 of a-z, 0-9 and "-", such as "keeper-a1""#))
    }
}

pub fn address<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    let address = String::deserialize(input)?.to_ascii_lowercase();
    match host_of(&address) {
        Some(_) => Ok(address),
        None => Err(Error::custom(r#"write host:port, such as "10.0.0.7:2380" or "[::1]:2380""#)),
    }
}

pub fn some_address<'de, D: Deserializer<'de>>(input: D) -> Result<Option<String>, D::Error> {
    address(input).map(Some)
}

/// A name or an IP address, without a port.
#[derive(serde::Deserialize, serde::Serialize)]
#[serde(try_from = "String")]
pub struct HostName(pub String);

impl TryFrom<String> for HostName {
    type Error = &'static str;

    fn try_from(host: String) -> Result<Self, Self::Error> {
        let address = format!("{host}:1").to_ascii_lowercase();
        let host = host_of(&address).map(|host| Self(host.into()));
        host.ok_or(r#"write a host without a port, such as "records.example.net""#)
    }
}

/// The host of a well-formed "host:port", without the brackets of an IPv6 address.
pub fn host_of(address: &str) -> Option<&str> {
    let (host, port) = address.rsplit_once(':')?;
    port.parse::<std::num::NonZeroU16>().ok()?;
    match host.strip_prefix('[') {
        Some(rest) => rest.strip_suffix(']').filter(|ip| ip.parse::<std::net::Ipv6Addr>().is_ok()),
        None => Some(host).filter(|host| {
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c))
        }),
    }
}

fn hexadecimal<'de, D: Deserializer<'de>>(input: D, what: &str) -> Result<u64, D::Error> {
    let digits = String::deserialize(input)?;
    match u64::from_str_radix(&digits, 16) {
        Ok(number) if digits.len() == 16 => Ok(number),
        _ => Err(Error::custom(format!("write {what} as 16 hexadecimal digits"))),
    }
}

/// Takes a bare number too, so that the complaint is about its missing unit, not its type.
fn text<'de, D: Deserializer<'de>>(input: D) -> Result<String, D::Error> {
    Ok(match toml::Value::deserialize(input)? {
        toml::Value::String(text) => text,
        other => other.to_string(),
    })
}
