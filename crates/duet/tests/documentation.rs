//! Every relative link of the Markdown files, and every page that another file names, exists.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::{Path, PathBuf};

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use tempfile::TempDir;
use walkdir::WalkDir;

const SOURCE_DIRECTORIES: [&str; 8] =
    [".ci", "benchmarks", "checks", "crates", "deploy", "docs", "journal", "scenarios"];
const PAGE_DIRECTORIES: [&str; 2] = ["docs", "journal"];

#[test]
fn every_reference_of_the_repository_resolves() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    assert!(list_files(&root).contains(&root.join("docs/design/architecture.md")));
    let broken_references = find_broken_references(&root);
    assert!(broken_references.is_empty(), "these do not resolve:\n{}", broken_references.join("\n"));
}

#[test]
fn a_missing_file_and_a_missing_anchor_are_reported() {
    let root = TempDir::new().unwrap();
    let directory = PAGE_DIRECTORIES[0];
    fs::create_dir(root.path().join(directory)).unwrap();
    let page = "# A `key`'s size\n# Twice\n# Twice\n```\n# Code [a](code.md)\n```\n\
        [a](#a-keys-size) [a](page.md#twice-1) [a](../Cargo.toml) [a](https://duet.example) [a](#code) ![a](absent.png)";
    fs::write(root.path().join(directory).join("page.md"), page).unwrap();
    fs::write(root.path().join("Cargo.toml"), format!("# See {directory}/page.md and `{directory}/absent.md`."))
        .unwrap();

    let expected = [
        format!("Cargo.toml: {directory}/absent.md"),
        format!("{directory}/page.md: #code"),
        format!("{directory}/page.md: absent.png"),
    ];
    assert_eq!(find_broken_references(root.path()), expected);
}

/// Returns `FILE: REFERENCE` for each, sorted.
fn find_broken_references(root: &Path) -> Vec<String> {
    let mut broken_references = Vec::new();
    for path in list_files(root) {
        let Ok(text) = String::from_utf8(fs::read(&path).unwrap()) else { continue };
        let (references, base) = if path.extension().is_some_and(|extension| extension == "md") {
            (parse_relative_links(&text), path.parent().unwrap())
        } else {
            (parse_page_paths(&text), root)
        };
        for reference in references {
            let (file, anchor) = reference.split_once('#').unwrap_or((&reference, ""));
            let target = if file.is_empty() { path.clone() } else { base.join(file) };
            let has_anchor = || fs::read_to_string(&target).is_ok_and(|text| parse_anchors(&text).contains(anchor));
            if !(target.exists() && (anchor.is_empty() || has_anchor())) {
                broken_references.push(format!("{}: {reference}", path.strip_prefix(root).unwrap().display()));
            }
        }
    }
    broken_references.sort();
    broken_references
}

/// Lists the files in `root` and below its `SOURCE_DIRECTORIES`, without the tools' caches.
fn list_files(root: &Path) -> Vec<PathBuf> {
    let entries = WalkDir::new(root).min_depth(1).into_iter().filter_entry(|entry| {
        let name = entry.file_name().to_string_lossy();
        match entry.depth() {
            1 => entry.file_type().is_file() || SOURCE_DIRECTORIES.contains(&&*name),
            _ => !name.starts_with('.') && name != "target",
        }
    });
    entries.map(Result::unwrap).filter(|entry| entry.file_type().is_file()).map(|entry| entry.into_path()).collect()
}

fn parse_relative_links(markdown: &str) -> Vec<String> {
    let urls = Parser::new_ext(markdown, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url.into_string()),
        _ => None,
    });
    urls.filter(|url| !url.contains("://")).collect()
}

/// Returns the words that are paths into `PAGE_DIRECTORIES`, without any leading `../`.
fn parse_page_paths(text: &str) -> Vec<String> {
    text.split(|character: char| !character.is_alphanumeric() && !"_-./#".contains(character))
        .map(|word| word.trim_start_matches(['.', '/']).trim_end_matches('.'))
        .filter(|word| word.split_once('/').is_some_and(|(directory, _)| PAGE_DIRECTORIES.contains(&directory)))
        .map(String::from)
        .collect()
}

/// Returns the anchors that GitHub derives from the headings.
fn parse_anchors(markdown: &str) -> HashSet<String> {
    let mut anchors = HashSet::new();
    let mut use_counts = HashMap::<String, usize>::new();
    let mut heading = String::new();
    for event in Parser::new(markdown) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading.push_str(&text),
            Event::End(TagEnd::Heading(_)) => {
                let mut anchor = heading.to_lowercase().replace(' ', "-");
                anchor.retain(|character| character.is_alphanumeric() || "-_".contains(character));
                let use_count = use_counts.entry(anchor.clone()).or_default();
                anchors.insert(if *use_count == 0 { anchor } else { format!("{anchor}-{use_count}") });
                *use_count += 1;
            }
            _ => {}
        }
    }
    anchors
}
