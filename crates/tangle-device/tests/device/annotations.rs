//! Reactions, pins, and a feed's name and description.

use tangle_core::{PostFormat, PostId, Role, TangleId};
use tangle_device::view::{EventKind, FeedProfile, PostChange};
use tangle_device::{ErrorKind, PublishRequest};
use tangle_virtual::HostId;

use crate::support::{TIMEOUT, World};

const FORMATS: [PostFormat; 2] = [PostFormat::V1, PostFormat::V2];

fn set_reaction(world: &mut World, host: HostId, post: (TangleId, PostId), emoji: &str, is_set: bool) {
    world.call(host, |node, now| node.set_reaction(now, post, emoji.into(), is_set, None)).unwrap();
    world.network.run_for(TIMEOUT);
}

fn list_reactions(world: &mut World, host: HostId, (feed, id): (TangleId, PostId)) -> String {
    world.network.run_for(TIMEOUT);
    let (post, _) = world.get_node(host).get_post(feed, id).unwrap().stored.unwrap();
    post.reactions
        .iter()
        .map(|found| format!("{}{}{}", found.emoji, found.count, if found.is_own { "*" } else { "" }))
        .collect()
}

fn rename_feed(world: &mut World, host: HostId, feed: TangleId, name: &str) -> tangle_device::Result<()> {
    world.call(host, |node, now| node.describe_feed(now, feed, Some(name.into()), None))
}

fn read_profile(world: &mut World, host: HostId, feed: TangleId) -> FeedProfile {
    world.network.run_for(TIMEOUT);
    world.get_node(host).get_overview(feed).unwrap().profile
}

#[test]
fn reactions_count_each_present_member_once_and_follow_their_post() {
    for format in FORMATS {
        let (mut world, feed, [owner, laptop, reader]) = World::start_with_feed(format);
        world.add_member(owner, feed, reader, Role::Reader);
        let (phone, post) = (world.link_device(laptop), (feed, world.send_text(owner, feed, "text")));
        world.network.run_for(TIMEOUT);
        world.set_online(phone, false);
        let sequence = world.get_node(owner).get_store().get_last_sequence();
        for (host, emoji) in [(phone, "❤"), (laptop, "❤️"), (reader, "❤"), (reader, "👍")] {
            set_reaction(&mut world, host, post, emoji, true);
        }
        world.restart_device(phone, true);
        assert_eq!(list_reactions(&mut world, phone, post).replace('\u{fe0f}', ""), "❤2*👍1", "{format:?}");
        let events = world.get_node(owner).list_events(sequence, None).unwrap().events;
        assert_eq!(
            Vec::from_iter(events.iter().map(|event| (event.kind, event.post.id))),
            [(EventKind::Update, post.1); 4]
        );
        assert_eq!(
            world.get_node(reader).get_overview(feed).map(|found| (found.post_count, found.unread_count)),
            Ok((1, 1))
        );

        set_reaction(&mut world, phone, post, "❤", false);
        let new_device = world.link_device(laptop);
        assert_eq!([laptop, new_device].map(|host| list_reactions(&mut world, host, post)), ["❤1👍1"; 2]);
        for (is_hidden, expected) in [(true, ""), (false, "❤1👍1")] {
            world
                .call(owner, |node, now| node.change_post(now, feed, post.1, PostChange::SetHidden { is_hidden }, None))
                .unwrap();
            assert_eq!(list_reactions(&mut world, laptop, post), expected);
        }
        let identity = world.get_node(reader).get_identity();
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        assert_eq!(list_reactions(&mut world, laptop, post), "");
    }
}

#[test]
fn only_admins_set_the_profile_and_all_devices_agree() {
    for format in FORMATS {
        let (mut world, feed, [owner, admin, writer]) = World::start_with_feed(format);
        world.add_member(owner, feed, admin, Role::Admin);
        let ids = ["first", "second"].map(|text| world.send_text(writer, feed, text));
        world.set_online(admin, false);
        // A later change wins over one from a clock that is ahead.
        world.network.set_clock_offset(admin, 3_600_000);
        rename_feed(&mut world, admin, feed, "offline").unwrap();
        world
            .call(owner, |node, now| node.describe_feed(now, feed, Some("online".into()), Some("规则".into())))
            .unwrap();
        world.network.set_clock_offset(admin, 0);
        world.set_online(admin, true);
        let profile = read_profile(&mut world, owner, feed);
        assert_eq!([admin, writer].map(|host| read_profile(&mut world, host, feed)), [profile.clone(), profile]);
        rename_feed(&mut world, owner, feed, "菜园").unwrap();
        for id in ids {
            world.network.run_for(TIMEOUT);
            world.call(admin, |node, now| node.set_pinned(now, feed, id, true)).unwrap();
        }

        assert_eq!(rename_feed(&mut world, writer, feed, "refused").unwrap_err().get_kind(), ErrorKind::Forbidden);
        let forged =
            PublishRequest { bodies: vec![b"\x09note\x07\x06forged"[..].into()], is_merge: true, ..Default::default() };
        world.call(writer, |node, now| node.publish(now, feed, forged)).unwrap();
        let expected = FeedProfile {
            name: Some("菜园".into()),
            description: "规则".into(),
            pinned_posts: vec![ids[1], ids[0]],
            is_partial: false,
        };
        assert_eq!(read_profile(&mut world, writer, feed), expected, "{format:?}");
        world.call(writer, |node, now| node.change_post(now, feed, ids[1], PostChange::Delete, None)).unwrap();
        assert_eq!(read_profile(&mut world, owner, feed).pinned_posts, [ids[0]]);
        world.call(owner, |node, now| node.set_pinned(now, feed, ids[0], false)).unwrap();
        assert_eq!(read_profile(&mut world, admin, feed).pinned_posts, []);
    }
}

//   grant ── name by the admin, with a clock that is ahead
//        └── removal ── name by the owner
#[test]
fn a_name_that_follows_a_removal_overrides_the_removed_admin() {
    for format in FORMATS {
        let (mut world, feed, [owner, admin, writer]) = World::start_with_feed(format);
        world.add_member(owner, feed, admin, Role::Admin);
        world.network.run_for(TIMEOUT);
        world.set_online(owner, false);
        world.set_online(admin, false);
        world.network.set_clock_offset(admin, 3_600_000);
        rename_feed(&mut world, admin, feed, "vandalized").unwrap();
        world.set_online(admin, true);
        assert_eq!(read_profile(&mut world, writer, feed).name.as_deref(), Some("vandalized"));
        let identity = world.get_node(admin).get_identity();
        world.call(owner, |node, now| node.revoke_members(now, feed, vec![identity])).unwrap();
        rename_feed(&mut world, owner, feed, "repaired").unwrap();
        world.set_online(owner, true);
        assert_eq!(read_profile(&mut world, writer, feed).name.as_deref(), Some("repaired"), "{format:?}");
    }
}
