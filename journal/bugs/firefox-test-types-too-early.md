# firefox_test_types_too_early

**Found by** a run of `.ci/run`. It is a fault of the test.

**Symptom.** `firefox.test.js` waited in vain for its offline post, in 11 of 48 runs with 16 at a time.

**Cause.** The timeline can show a newly joined feed's post before the page has read the role and enabled the input. Puppeteer's
`type` does not wait for that, so the keys went to the document's body.

**Fix.** The test waits for the enabled input, and so does the cases' driver. Then 80 of 80 runs passed that step. No assertion changed.
