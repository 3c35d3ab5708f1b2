//! Pins what nodes store and what they send each other, so that none of it changes by accident.
//!
//! - `files/types/` has the definition of every type that serde encodes, private ones included.
//!   postcard writes neither names nor types, so a field that moves or widens is another format.
//! - `files/bytes/` has what the real encoders write for the fuzz targets' seeds. That covers the
//!   formats that are laid out by hand: segments, files of values, batches, rows and shares.
//!
//! To change a format on purpose, run this and read the diff:
//!
//! ```text
//! UPDATE_GOLDENFILES=1 cargo test --release -p golden
//! ```
//!
//! If a released format changed, raise its version, and keep reading the old one: `verify/upgrade`
//! opens what earlier releases stored. If a message changed, raise the protocol's version.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write as _;
use std::fs;
use std::io::Write as _;

use fuzz_targets::{SEPARATOR, TARGETS};
use goldenfile::Mint;
use quote::ToTokens;
use syn::visit_mut::{self, VisitMut};
use syn::{Attribute, Item, Visibility};

/// Their seeds have fresh keys, follow the simulator's timing, or come from no encoder of ours.
const NOT_PINNED: [&str; 15] = [
    "description",
    "json",
    "gzip",
    "operations",
    "metadata",
    "audit-pages",
    "features",
    "index-files",
    "badge",
    "renewal",
    "replies",
    "replies-with-values",
    "conversation",
    "frames",
    "configuration",
];

/// Nothing in these is stored, or sent to a node.
const NOT_READ: [&str; 4] =
    ["testing", "tools/bench", "tools/blindlog/src/health", "tools/blindlog/src/monitor"];

/// A constant with one of these words in its name is part of a format.
const CONSTANTS: [&str; 5] = ["FORMAT", "PROTOCOL", "VERSION", "LABEL", "MAGIC"];

#[test]
fn encoders_write_the_same_bytes() {
    let mut mint = Mint::new("files/bytes");
    for target in TARGETS.iter().filter(|target| !NOT_PINNED.contains(&target.name)) {
        let dumps = Vec::from_iter((target.seeds)().iter().map(|seed| dump(seed)));
        let mut file = mint.new_goldenfile(format!("{}.txt", target.name)).unwrap();
        file.write_all(dumps.join("====\n").as_bytes()).unwrap();
    }
}

#[test]
fn encoded_types_have_the_same_shape() {
    let mut crates = BTreeMap::<String, Shapes>::new();
    for path in glob::glob("../../*/*/src/**/*.rs").unwrap().map(Result::unwrap) {
        if !NOT_READ.iter().any(|folder| path.strip_prefix("../..").unwrap().starts_with(folder)) {
            let name = path.iter().nth(3).unwrap().to_str().unwrap();
            let mut file = syn::parse_file(&fs::read_to_string(&path).unwrap()).unwrap();
            crates.entry(name.into()).or_default().visit_file_mut(&mut file);
        }
    }
    let mut mint = Mint::new("files/types");
    for (name, shapes) in crates.iter().filter(|(_, shapes)| !shapes.items.is_empty()) {
        let mut file = mint.new_goldenfile(format!("{name}.txt")).unwrap();
        file.write_all(shapes.text().as_bytes()).unwrap();
    }
}

#[test]
fn only_what_bears_on_the_encoding_is_pinned() {
    let shape = |source: &str| {
        let mut shapes = Shapes::default();
        shapes.visit_file_mut(&mut syn::parse_file(source).unwrap());
        shapes.text()
    };
    let before = shape("type N = u8; #[derive(Serialize)] struct A { a: N, b: u64 }");
    let same = "/** Doc. */ #[derive(Clone, Serialize)] pub struct A { pub a: N, b: u64 }";
    assert_eq!(shape(&format!("{same} pub type N = u8; struct B; type M = B;")), before);
    for changed in [
        "type N = u8; #[derive(Serialize)] struct A { b: u64, a: N }",
        "type N = u8; #[derive(Serialize)] struct A { #[serde(skip)] a: N, b: u64 }",
        "type N = u16; #[derive(Serialize)] struct A { a: N, b: u64 }",
    ] {
        assert_ne!(shape(changed), before);
    }
}

/// A paragraph for each piece of a seed, in lines of 32 bytes. A line that repeats is only counted.
fn dump(mut seed: &[u8]) -> String {
    let mut text = String::new();
    loop {
        let end = seed.windows(SEPARATOR.len()).position(|it| it == SEPARATOR);
        let lines = Vec::from_iter(seed[..end.unwrap_or(seed.len())].chunks(32));
        for run in lines.chunk_by(|a, b| a == b) {
            run[0].iter().for_each(|byte| write!(text, "{byte:02x}").unwrap());
            let shown = |&byte: &u8| if byte.is_ascii_graphic() { byte as char } else { '.' };
            write!(text, " {}", String::from_iter(run[0].iter().map(shown))).unwrap();
            text += &if run.len() > 1 { format!(" x{}\n", run.len()) } else { "\n".into() };
        }
        let Some(end) = end else { return text };
        text += "\n";
        seed = &seed[end + SEPARATOR.len()..];
    }
}

/// One crate's definitions, without comments or visibility, and sorted so that they may move.
#[derive(Default)]
struct Shapes {
    items: BTreeSet<String>,
    aliases: BTreeSet<(String, String)>,
}

impl Shapes {
    fn text(&self) -> String {
        let items = String::from_iter(self.items.iter().cloned());
        let words = BTreeSet::from_iter(items.split(|it: char| !it.is_alphanumeric()));
        let used = self.aliases.iter().filter(|(name, _)| words.contains(&name[..]));
        String::from_iter(used.map(|(_, alias)| &alias[..])) + &items
    }
}

impl VisitMut for Shapes {
    fn visit_item_mut(&mut self, item: &mut Item) {
        let has = |attributes: &[Attribute], name: &str, word: &str| {
            let mut named = attributes.iter().filter(|it| it.path().is_ident(name));
            named.any(|it| it.to_token_stream().to_string().contains(word))
        };
        match &*item {
            Item::Mod(it) if has(&it.attrs, "cfg", "test") => {}
            Item::Struct(syn::ItemStruct { attrs, .. })
            | Item::Enum(syn::ItemEnum { attrs, .. })
                if has(attrs, "derive", "Serialize") =>
            {
                self.items.insert(bare(item));
            }
            Item::Macro(it) if it.mac.tokens.to_string().contains("Serialize") => {
                self.items.insert(bare(item));
            }
            Item::Const(it)
                if it.ident.to_string().split('_').any(|word| CONSTANTS.contains(&word)) =>
            {
                self.items.insert(bare(item));
            }
            Item::Type(it) => {
                self.aliases.insert((it.ident.to_string(), bare(item)));
            }
            _ => visit_mut::visit_item_mut(self, item),
        }
    }
}

fn bare(item: &Item) -> String {
    struct Stripper;
    impl VisitMut for Stripper {
        fn visit_attributes_mut(&mut self, attributes: &mut Vec<Attribute>) {
            attributes.retain(|it| it.path().is_ident("serde"));
        }

        fn visit_visibility_mut(&mut self, visibility: &mut Visibility) {
            *visibility = Visibility::Inherited;
        }
    }
    let mut file = syn::File { shebang: None, attrs: Vec::new(), items: vec![item.clone()] };
    Stripper.visit_file_mut(&mut file);
    prettyplease::unparse(&file)
}
