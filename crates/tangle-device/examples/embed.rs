//! Embeds two devices of one person: the first posts, the second is paired with it and reads the post.
//!
//! Run it with `cargo run -p tangle-device --example embed`.

use tangle_core::KeyLevel;
use tangle_device::view::{PostStream, encode_message};
use tangle_device::{Device, DeviceOptions, PublishRequest};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let directory = tempfile::tempdir()?;
    let options = DeviceOptions { listen_address: Some("127.0.0.1:0".parse()?), ..DeviceOptions::default() };

    // With a network ticket in place of `None`, the devices also sync through its relays.
    let (phone, _recovery_phrase) =
        Device::create(&directory.path().join("phone"), "Wu Lin", None, options.clone()).await?;
    let feed = phone.create_feed("Garden".into(), false).await?;
    let request =
        PublishRequest { bodies: vec![encode_message("Tomatoes are in".into(), None)?], ..Default::default() };
    let ids = phone.publish(feed, request).await?;

    let ticket = phone.invite_device(KeyLevel::Standard, Vec::new(), Some("laptop".into())).await?;
    let laptop = Device::link(&directory.path().join("laptop"), &ticket, options).await?;
    let events = PostStream::new(laptop.clone(), 0, Some(vec![feed])).receive_events().await?;
    println!("the laptop received {events:#?}");
    assert_eq!(laptop.get_feed(feed).await?.post_count, ids.len() as u64);

    laptop.shutdown().await;
    phone.shutdown().await;
    Ok(())
}

#[test]
fn example_succeeds() {
    main().unwrap();
}
