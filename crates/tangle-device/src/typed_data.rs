//! The data of a message that an app reads. Everyone else reads the message's text, which is its fallback.

use bytes::Bytes;
use serde_json::{Map, Value};

use crate::Result;
use crate::error::AppError;
use crate::limits::{MAX_DATA_BYTES, MAX_DATA_DEPTH, MAX_DATA_TYPE_BYTES};

/// The first byte of a body that starts with typed data. The other layouts are in [`crate::body`].
const TAG_TYPED_DATA: u8 = 8;

/// A JSON object, and the name by which apps recognize it, such as `rota.shift`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypedData {
    data_type: String,
    object: Map<String, Value>,
}

impl TypedData {
    pub fn new(data_type: String, object: Map<String, Value>) -> Result<Self> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/:".contains(&byte);
        if !(1..=MAX_DATA_TYPE_BYTES).contains(&data_type.len()) || !data_type.bytes().all(is_allowed) {
            return Err(AppError::InvalidDataType { limit: MAX_DATA_TYPE_BYTES }.into());
        }
        // A response has the data some levels down, and must stay within what clients' parsers accept.
        if !object.values().all(|value| is_within_depth(value, MAX_DATA_DEPTH - 1)) {
            return Err(AppError::DataTooDeep { limit: MAX_DATA_DEPTH }.into());
        }
        Ok(Self { data_type, object })
    }

    pub fn into_parts(self) -> (String, Map<String, Value>) {
        (self.data_type, self.object)
    }

    /// Returns the body that has this data, and then `message`, which is the body of the fallback text.
    pub fn encode_body(&self, message: &[u8]) -> Result<Bytes> {
        let json = serde_json::to_string(&self.object).expect("an object has only string keys");
        if json.len() > MAX_DATA_BYTES {
            return Err(AppError::DataTooLarge { byte_count: json.len(), limit: MAX_DATA_BYTES }.into());
        }
        let fields = crate::node::values::encode_record(&(&self.data_type, json));
        Ok([&[TAG_TYPED_DATA], &fields[..], message].concat().into())
    }

    /// Returns the data at the start of `body`, and the message after it. Invalid data leaves the message readable.
    pub fn split_body(body: &[u8]) -> (Option<Self>, &[u8]) {
        let Some(((data_type, json), message)) = split_fields(body) else { return (None, body) };
        let object = serde_json::from_str(json).ok().filter(|_| json.len() <= MAX_DATA_BYTES);
        (object.and_then(|object| Self::new(data_type.to_owned(), object).ok()), message)
    }
}

fn split_fields(body: &[u8]) -> Option<((&str, &str), &[u8])> {
    postcard::take_from_bytes(body.strip_prefix(&[TAG_TYPED_DATA])?).ok()
}

/// Tells whether `value` nests arrays and objects at most `depth` times.
fn is_within_depth(value: &Value, depth: usize) -> bool {
    match value {
        Value::Array(values) => depth > 0 && values.iter().all(|value| is_within_depth(value, depth - 1)),
        Value::Object(object) => depth > 0 && object.values().all(|value| is_within_depth(value, depth - 1)),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_body(data_type: &str, json: &str) -> Vec<u8> {
        [&[TAG_TYPED_DATA], &crate::node::values::encode_record(&(data_type, json))[..], b"\x01text"].concat()
    }

    #[test]
    fn the_layout_is_pinned() {
        let data = TypedData::new("a.b".into(), serde_json::from_str(r#"{"c":1}"#).unwrap()).unwrap();
        let body = data.encode_body(b"\x01text").unwrap();
        assert_eq!(body, b"\x08\x03a.b\x07{\"c\":1}\x01text"[..]);
        assert_eq!(TypedData::split_body(&body), (Some(data), &b"\x01text"[..]));
        assert_eq!(TypedData::split_body(b"\x01text"), (None, &b"\x01text"[..]));
    }

    #[test]
    fn invalid_data_leaves_the_fallback_text() {
        let nest_arrays = |count| format!(r#"{{"a":{}{}}}"#, "[".repeat(count), "]".repeat(count));
        assert!(TypedData::split_body(&build_body("a", &nest_arrays(MAX_DATA_DEPTH - 1))).0.is_some());
        let long_json = format!(r#"{{"a":"{}"}}"#, "x".repeat(MAX_DATA_BYTES));
        for (data_type, json) in
            [("a", "[]"), ("a b", "{}"), ("", "{}"), ("a", &nest_arrays(MAX_DATA_DEPTH)), ("a", &long_json)]
        {
            assert_eq!(TypedData::split_body(&build_body(data_type, json)), (None, &b"\x01text"[..]));
        }
    }
}
