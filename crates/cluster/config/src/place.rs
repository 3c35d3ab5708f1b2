//! A [`Place`] holds a backup or a node's cold storage: a folder, or a prefix in an S3 bucket.

use std::path::{Path, PathBuf};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    Folder(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl Place {
    pub fn join(&self, name: &str) -> Self {
        match self {
            Self::Folder(folder) => Self::Folder(folder.join(name)),
            Self::S3 { bucket, prefix } => {
                let prefix = format!("{prefix}/{name}").trim_start_matches('/').to_owned();
                Self::S3 { bucket: bucket.clone(), prefix }
            }
        }
    }
}

impl std::str::FromStr for Place {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((scheme, rest)) = text.split_once("://") else {
            let folder = PathBuf::from_iter(Path::new(text).components());
            return if text.is_empty() { Err("it is empty") } else { Ok(Self::Folder(folder)) };
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        if !scheme.eq_ignore_ascii_case("s3") || bucket.is_empty() {
            return Err("give a folder, or s3://BUCKET/PREFIX");
        }
        Ok(Self::S3 { bucket: bucket.to_owned(), prefix: prefix.trim_matches('/').to_owned() })
    }
}

impl std::fmt::Display for Place {
    fn fmt(&self, to: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Folder(folder) => folder.display().fmt(to),
            Self::S3 { bucket, prefix } if prefix.is_empty() => write!(to, "s3://{bucket}"),
            Self::S3 { bucket, prefix } => write!(to, "s3://{bucket}/{prefix}"),
        }
    }
}
