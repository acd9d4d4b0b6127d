# converted_feed_stream_skips_posts

**Found by** a model that tested post format 2.

**Symptom.** A newcomer's stream of a converted feed had no event for thousands of the earlier posts.

**Cause.** The stream passed the predecessor's posts until the notice arrived that confirms the conversion.

**Fix.** The stream includes a tangle as soon as the two roots fit: the successor names it, and both have one owner.
Waiting for the notice was rejected, since it delays the other feeds of the stream.

**Test.** The case of this name.
