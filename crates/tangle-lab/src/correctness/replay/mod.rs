//! `tangle-lab replay`: authorizes test vectors with the product's ingest path and store.

mod changes;
mod delivery;
mod format_2;
mod scenario;
mod signing;

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;

use anyhow::{Context, bail};
use serde::Serialize;
use tangle_core::{Graph, PageFilter, Post, PostId, Verdict};
use tangle_store::Store;

pub use self::scenario::{Scenario, SymbolicPost, Verdicts};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A file with one JSON scenario a line.
    file: PathBuf,
    /// Randomize the order and the batch sizes, and add duplicates and restarts.
    #[arg(long, value_name = "SEED")]
    shuffle: Option<u64>,
}

#[derive(Serialize)]
struct ResultLine<'a> {
    name: &'a str,
    #[serde(flatten)]
    verdicts: &'a Verdicts,
}

/// Prints one JSON line for each scenario. Differences from `expected` are reported on stderr.
pub fn run(args: Args, _output: Output) -> anyhow::Result<()> {
    let path = args.file.display();
    let reader = BufReader::new(File::open(&args.file).with_context(|| format!("cannot open {path}"))?);
    let mut mismatches = Vec::new();
    for (index, line) in reader.lines().enumerate() {
        let line = line.with_context(|| format!("cannot read {path}"))?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if line.is_empty() {
            continue;
        }
        let scenario: Scenario =
            serde_json::from_str(line).with_context(|| format!("{path}:{} is not a scenario", index + 1))?;
        let shuffle_seed = args.shuffle.map(|seed| seed.rotate_left(32) ^ index as u64);
        let verdicts =
            replay_scenario(&scenario, shuffle_seed).with_context(|| format!("scenario {}", scenario.name))?;
        writeln!(
            std::io::stdout(),
            "{}",
            serde_json::to_string(&ResultLine { name: &scenario.name, verdicts: &verdicts })?
        )?;
        if scenario.expected.is_some_and(|expected| expected != verdicts) {
            mismatches.push(scenario.name);
        }
    }
    if !mismatches.is_empty() {
        bail!("the result differs from `expected` in {} scenarios: {}", mismatches.len(), mismatches.join(", "));
    }
    Ok(())
}

pub fn replay_scenario(scenario: &Scenario, shuffle_seed: Option<u64>) -> anyhow::Result<Verdicts> {
    let signed = signing::sign_symbolic_posts(&scenario.posts);
    let mut store = delivery::deliver_posts(&signed.iter().flatten().cloned().collect::<Vec<_>>(), shuffle_seed)?;
    let is_format_2 = scenario.posts.iter().any(|post| post.version == Some(2));
    let invalid = list_invalid(scenario, &signed, &mut store)?;
    let list_names = |is_selected: &dyn Fn(bool) -> bool| {
        Vec::from_iter(invalid.iter().filter(|(_, is_held)| is_selected(*is_held)).map(|(name, _)| name.clone()))
    };
    let mut verdicts = Verdicts {
        rejected: list_names(&|is_held| !(is_held && is_format_2)),
        held: is_format_2.then(|| list_names(&|is_held| is_held)),
        roles: None,
        order: Vec::new(),
        labelled: Vec::new(),
        changes: None,
    };

    let pairs = signed.iter().zip(&scenario.posts);
    let names: HashMap<PostId, &String> =
        pairs.filter_map(|(post, symbolic)| Some((post.as_ref()?.id(), &symbolic.id))).collect();
    let Some((&feed, _)) = names.iter().find(|(_, name)| ***name == scenario.feed) else { return Ok(verdicts) };
    let posts: Vec<_> = store.read_graph(&feed, |graph| {
        let indexes = graph.list_page_after(None, usize::MAX, PageFilter::AllKinds).into_iter();
        indexes.map(|index| (names[&graph.get_id(index)], graph.is_concurrent_with_revocation(index))).collect()
    })?;
    for (name, is_labelled) in posts {
        verdicts.order.push(name.clone());
        verdicts.labelled.extend(is_labelled.then(|| name.clone()));
    }
    if is_format_2 {
        let list_roles = |graph: &Graph| {
            let members = names.iter().filter(|(id, _)| !graph.list_role_changes(id).is_empty());
            members.map(|(id, name)| ((*name).clone(), graph.get_role(id).map_or(0, |role| role as u8))).collect()
        };
        verdicts.roles = Some(store.read_graph(&feed, list_roles)?);
    }
    let expects_changes = scenario.expected.as_ref().is_some_and(|expected| expected.changes.is_some());
    if expects_changes || scenario.posts.iter().any(|post| post.change.is_some()) {
        verdicts.changes = Some(changes::read_change_verdicts(store, scenario, &names, &list_names(&|_| true))?);
    }
    Ok(verdicts)
}

/// A post that the format cannot express never arrives, so the store holds its descendants for ever.
/// Any other post must have a final verdict. Returns the names of the invalid posts, each with whether it is held.
fn list_invalid(
    scenario: &Scenario,
    signed: &[Option<Post>],
    store: &mut Store,
) -> anyhow::Result<Vec<(String, bool)>> {
    let (mut invalid, mut deliverable) = (Vec::new(), HashSet::new());
    for (symbolic, post) in scenario.posts.iter().zip(signed) {
        let verdict = match post {
            Some(post) => store.read_graph(&post.tangle(), |graph| graph.get_verdict(&post.id()))?,
            None => None,
        };
        let is_deliverable =
            post.is_some() && symbolic.parents.iter().chain(&symbolic.links).all(|name| deliverable.contains(name));
        if is_deliverable {
            deliverable.insert(&symbolic.id);
        }
        match verdict {
            Some(Verdict::Valid) => {}
            Some(Verdict::Held) | None if is_deliverable => {
                bail!("post {} has no final verdict although all of its ancestors were delivered", symbolic.id)
            }
            _ => invalid.push((symbolic.id.clone(), verdict == Some(Verdict::Held))),
        }
    }
    Ok(invalid)
}
