//! Compresses a host's history. Most of its bytes are random strings that the plan determines, so a string that equals
//! one of those is replaced by its name. Any other string stays as it is.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result};
use data_encoding::HEXLOWER;
use serde_json::Value;
use tangle_core::{Kind, decode_posts, encode_posts};
use tangle_device::DeviceNode;

use super::sample::Sample;
use crate::bench::city::founder::{Founder, derive_device_seed, derive_member_identity};
use crate::bench::city::plan::Plan;
use crate::correctness::check::record::{Operation, Record};

const NAME_PREFIX: char = '#';
const COMPRESSION_LEVEL: i32 = 17;

/// Returns the name and the value of each string that the plan determines for `feeds`.
pub fn list_planned_strings(plan: &Plan, feeds: impl Iterator<Item = u32>) -> Result<Vec<(String, String)>> {
    let (founder, mut strings, mut members) = (Founder::new(plan), Vec::new(), BTreeSet::<u32>::new());
    for feed in feeds {
        strings.push((format!("f{feed}"), founder.derive_feed_id(feed).to_string()));
        let posts = plan.feeds[feed as usize].posts.iter();
        strings.extend(posts.map(|&post| (format!("t{post}"), plan.create_post_text(post))));
        members.extend(plan.get_members(feed));
    }
    for member in members {
        let key = DeviceNode::derive_device_key(&derive_device_seed(&plan.workload, member)).public_key();
        strings.push((format!("k{member}"), key.to_string()));
        strings.push((format!("i{member}"), derive_member_identity(&plan.workload, member).to_string()));
    }
    Ok(strings)
}

fn replace_strings(value: &mut Value, replace: &impl Fn(&mut String)) {
    match value {
        Value::String(text) => replace(text),
        Value::Array(elements) => elements.iter_mut().for_each(|element| replace_strings(element, replace)),
        Value::Object(fields) => fields.values_mut().for_each(|field| replace_strings(field, replace)),
        _ => {}
    }
}

/// Of the signed posts, a host keeps those of its own people. Other hosts have the others', and the plan the founder's.
pub fn pack_history(plan: &Plan, sample: &Sample, devices: Range<u32>, mut records: Vec<Record>) -> Result<Vec<u8>> {
    let get_identity = |device: &u32| derive_member_identity(&plan.workload, *device);
    let identities: HashSet<_> = sample.followers.range(devices.clone()).map(get_identity).collect();
    for record in &mut records {
        if let Operation::SignedPosts { stream, .. } = &mut record.operation {
            let mut posts = decode_posts(HEXLOWER.decode(stream.as_bytes())?.into())?;
            posts.retain(|post| *post.kind() != Kind::IdentityRoot && identities.contains(&post.identity()));
            *stream = HEXLOWER.encode(&encode_posts(&posts));
        }
    }
    let is_followed = |feed: &u32| plan.get_members(*feed).iter().any(|member| devices.contains(member));
    encode_records(records, list_planned_strings(plan, sample.feeds.iter().copied().filter(is_followed))?)
}

/// Each start is stored relative to the previous record's end, and each end relative to its start.
fn encode_records(records: Vec<Record>, planned_strings: Vec<(String, String)>) -> Result<Vec<u8>> {
    let names: HashMap<_, _> = planned_strings.into_iter().map(|(name, value)| (value, name)).collect();
    let (mut times_us, mut values, mut previous_us) = (Vec::new(), Vec::new(), 0);
    for mut record in records {
        let (start_us, end_us) = (std::mem::take(&mut record.start_us), std::mem::take(&mut record.end_us));
        times_us.push((start_us.wrapping_sub(previous_us).cast_signed(), end_us.wrapping_sub(start_us).cast_signed()));
        previous_us = end_us;
        values.push(serde_json::to_value(record)?);
    }
    let mut values = Value::Array(values);
    replace_strings(&mut values, &|text| match names.get(text) {
        Some(name) => *text = format!("{NAME_PREFIX}{name}"),
        None if text.starts_with(NAME_PREFIX) => text.insert(0, NAME_PREFIX),
        None => {}
    });
    Ok(zstd::bulk::compress(&postcard::to_stdvec(&(times_us, values.to_string()))?, COMPRESSION_LEVEL)?)
}

/// `planned_strings` maps names to values.
pub fn unpack_history(bytes: &[u8], planned_strings: &HashMap<String, String>) -> Result<Vec<Record>> {
    let (times_us, json): (Vec<(i64, i64)>, String) = postcard::from_bytes(&zstd::decode_all(bytes)?)?;
    let mut values: Value = serde_json::from_str(&json)?;
    replace_strings(&mut values, &|text| {
        if let Some(name) = text.strip_prefix(NAME_PREFIX) {
            *text = planned_strings.get(name).map_or(name, String::as_str).to_owned();
        }
    });
    let mut records: Vec<Record> = serde_json::from_value(values).context("a history has a malformed record")?;
    let mut previous_us = 0_u64;
    for (record, (gap_us, duration_us)) in records.iter_mut().zip(times_us) {
        record.start_us = previous_us.wrapping_add_signed(gap_us);
        record.end_us = record.start_us.wrapping_add_signed(duration_us);
        previous_us = record.end_us;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bench::city::workload::Workload;

    #[test]
    fn packing_keeps_every_record_and_omits_planned_text() {
        let plan = Plan::generate(Workload::parse_flags("")).unwrap();
        let strings = list_planned_strings(&plan, [0].into_iter()).unwrap();
        let mut texts = Vec::from_iter(plan.feeds[0].posts.iter().map(|&post| plan.create_post_text(post)));
        texts.extend([format!("{}!", texts[0]), "#f0".to_owned(), "##".to_owned()]);
        let create_record = |(index, text): (u64, String)| {
            let (start_us, operation) = (5000 - index, Operation::PublishRefused { text });
            Record { start_us, end_us: 9000 + index, device: "device-1".to_owned(), operation }
        };
        let records = Vec::from_iter((0..).zip(texts).map(create_record));
        let bytes = encode_records(records.clone(), strings.clone()).unwrap();
        assert!(bytes.len() < records.len() * 20, "{} bytes for {} records", bytes.len(), records.len());
        let unpacked = unpack_history(&bytes, &strings.into_iter().collect()).unwrap();
        assert_eq!(format_records(&unpacked), format_records(&records));
    }

    fn format_records(records: &[Record]) -> String {
        serde_json::to_string(records).unwrap()
    }
}
