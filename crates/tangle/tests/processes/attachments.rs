//! Posting and downloading files, with the command line and the API.

use std::time::{Duration, Instant};

use rand::RngCore;
use serde_json::json;
use tangle_harness::Result;

use crate::support::*;

#[test]
fn a_file_of_100_mib_is_saved_downloaded_and_exported() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let [input, output, export] =
        ["film.bin", "copy.bin", "feed.tangle"].map(|name| fixture.harness.allocate_path(name).display().to_string());
    let mut data = vec![0; (100 << 20) + 1];
    rand::rng().fill_bytes(&mut data);
    std::fs::write(&input, &data)?;
    assert_contains(
        &fixture.phone.run_command(&["post", &fixture.feed, "--attach", &input])?.stderr,
        "104857600 bytes together",
    );
    data.pop();
    std::fs::write(&input, &data)?;

    let start = Instant::now();
    let post = fixture.phone.run_json(&["post", &fixture.feed, "--attach", &input, "--wait", "The film"])?;
    let (id, save_time) = (post["id"].as_str().unwrap(), start.elapsed());
    fixture.wait_until_converged()?;
    let start = Instant::now();
    fixture.member_phone.run_json(&["download", id, "--output", &output])?;
    println!("saved after {save_time:?}, downloaded in {:?}", start.elapsed());
    assert!(std::fs::read(&output)? == data);

    let route = format!("/v1/posts/{id}/attachments/0?offset=100000001");
    fixture.laptop.api.set_online(false)?;
    assert_eq!(fixture.laptop.api.send_request("GET", &route, &[], b"")?.status, 503);
    fixture.member_phone.run_json(&["export", &export, "--feed", &fixture.feed])?;
    fixture.laptop.run_json(&["import", &export])?;
    assert!(fixture.laptop.api.get_bytes(&route)? == data[100_000_001..]);

    fixture.phone.run_json(&["delete", id])?;
    fixture.harness.wait_until("the member has its space back", Duration::from_secs(60), || {
        Ok(fixture.member_phone.run_json(&["storage"])?["disk_bytes"].as_u64() < Some(10 << 20))
    })
}

#[test]
fn no_file_name_leaves_the_output_directory_replaces_a_file_or_reaches_a_header() -> Result<()> {
    let fixture = FeedFixture::start(3)?;
    let upload_files = |names: &[&str]| {
        let encode_file = |name| {
            format!(
                "--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"{name}\"\r\nContent-Type: text/html\r\n\r\n<script>\r\n"
            )
        };
        let headers = [("Content-Type", "multipart/form-data; boundary=b"), ("Idempotency-Key", "key")];
        let form = String::from_iter(names.iter().map(encode_file)) + "--b--\r\n";
        fixture.phone.api.send_request(
            "POST",
            &format!("/v1/feeds/{}/posts/upload", fixture.feed),
            &headers,
            form.as_bytes(),
        )
    };
    for name in ["", "..", "../a", "/a"] {
        assert_eq!(upload_files(&[name])?.status, 400, "{name}");
    }
    assert_eq!(upload_files(&["a"; 33])?.status, 413);
    let names = [".profile", "豆.html", "豆.html"];
    let post: serde_json::Value = upload_files(&names)?.into_json()?;
    assert_eq!(post["attachments"][1], json!({"name": "豆.html", "media_type": "text/html", "byte_count": 8}));
    assert_eq!(upload_files(&names)?.into_json::<serde_json::Value>()?["id"], post["id"]);
    assert_eq!(upload_files(&names[1..])?.status, 409);

    let id = post["id"].as_str().unwrap();
    for (suffix, expected) in [("3", 404), ("x", 400), ("1?offset=9", 400), ("1?offset=8", 200)] {
        let response =
            fixture.phone.api.send_request("GET", &format!("/v1/posts/{id}/attachments/{suffix}"), &[], b"")?;
        assert_eq!(
            (response.status, response.headers["content-type"] == "application/octet-stream"),
            (expected, expected == 200),
            "{suffix}"
        );
    }
    assert_contains(&fixture.phone.run_command(&["log", &fixture.feed])?.into_stdout()?, "\n  [file 2] 豆.html (8 B)");
    let directory = tempfile::tempdir()?;
    let arguments = ["download", id, "--output", directory.path().to_str().unwrap()];
    fixture.phone.run_json(&arguments)?;
    for name in ["_.profile", "豆.html", "3-豆.html"] {
        assert_eq!(std::fs::read(directory.path().join(name))?, b"<script>");
    }
    // A repetition accepts the files that it wrote, and replaces no other.
    std::fs::remove_file(directory.path().join("3-豆.html"))?;
    fixture.phone.run_json(&arguments)?;
    assert_eq!(std::fs::read(directory.path().join("3-豆.html"))?, b"<script>");
    for other_content in ["<SCRIPT>", "<script> and more"] {
        std::fs::write(directory.path().join("豆.html"), other_content)?;
        assert_contains(&fixture.phone.run_command(&arguments)?.stderr, "exists");
        assert_eq!(std::fs::read_to_string(directory.path().join("豆.html"))?, other_content);
    }
    let absent_directory = format!("{}/absent/", directory.path().display());
    let output = fixture.phone.run_command(&["download", id, "1", "--output", &absent_directory])?;
    assert_contains(&output.stderr, "is not a directory");
    Ok(())
}
