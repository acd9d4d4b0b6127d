//! The data of a message that an app reads. Everyone else reads the message's text, which is its fallback.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::Result;
use crate::error::AppError;
use crate::limits::{MAX_DATA_BYTES, MAX_DATA_DEPTH, MAX_DATA_TYPE_BYTES};

/// The first byte of a body that starts with typed data. The other layouts are in [`crate::body`].
const TAG_TYPED_DATA: u8 = 8;

/// A JSON object with its numbers and the order of its keys as they were written. Only `serde_json` can read and write it.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct JsonObject(Box<RawValue>);

impl JsonObject {
    /// Returns the JSON text, which has no whitespace between its tokens.
    pub fn as_str(&self) -> &str {
        self.0.get()
    }

    /// Returns how many arrays and objects enclose the innermost value.
    fn compute_depth(&self) -> usize {
        let update_depth = |depth: &mut usize, token: &str| {
            *depth = *depth + usize::from(matches!(token, "[" | "{")) - usize::from(matches!(token, "]" | "}"));
            Some(*depth)
        };
        split_strings(self.as_str()).scan(0, update_depth).max().unwrap_or(0)
    }
}

impl Default for JsonObject {
    fn default() -> Self {
        Self(RawValue::from_string("{}".to_owned()).expect("an empty object is valid JSON"))
    }
}

impl PartialEq for JsonObject {
    fn eq(&self, other: &Self) -> bool {
        self.as_str() == other.as_str()
    }
}

impl Eq for JsonObject {}

impl<'de> Deserialize<'de> for JsonObject {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        compact_object(Box::<RawValue>::deserialize(deserializer)?.get()).map(Self).map_err(de::Error::custom)
    }
}

/// Drops the whitespace and the needless escapes of `json`, so that it fits on one line of an event stream.
fn compact_object(json: &str) -> serde_json::Result<Box<RawValue>> {
    // This refuses what would make a client's parser refuse a whole page, such as a number beyond a double's range.
    serde_json::from_str::<Map<String, Value>>(json)?;
    let mut compacted = String::with_capacity(json.len());
    for token in split_strings(json).filter(|token| !token.trim_ascii().is_empty()) {
        match token.contains('\\') {
            true => compacted += &serde_json::to_string(&serde_json::from_str::<String>(token)?)?,
            false => compacted += token,
        }
    }
    RawValue::from_string(compacted)
}

/// Splits valid `json` into its string literals and the single characters between them.
fn split_strings(mut json: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let mut is_escaped = false;
        let is_closing_quote = |byte: u8| {
            let was_escaped = is_escaped;
            is_escaped = !was_escaped && byte == b'\\';
            !was_escaped && byte == b'"'
        };
        let length = if json.starts_with('"') { json.bytes().skip(1).position(is_closing_quote)? + 2 } else { 1 };
        let token;
        (token, json) = json.split_at_checked(length)?;
        Some(token)
    })
}

/// A JSON object, and the name by which apps recognize it, such as `rota.shift`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypedData {
    data_type: String,
    object: JsonObject,
}

impl TypedData {
    pub fn new(data_type: String, object: JsonObject) -> Result<Self> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._-/:".contains(&byte);
        if !(1..=MAX_DATA_TYPE_BYTES).contains(&data_type.len()) || !data_type.bytes().all(is_allowed) {
            return Err(AppError::InvalidDataType { limit: MAX_DATA_TYPE_BYTES }.into());
        }
        // A response has the data some levels down, and must stay within what clients' parsers accept.
        if object.compute_depth() > MAX_DATA_DEPTH {
            return Err(AppError::DataTooDeep { limit: MAX_DATA_DEPTH }.into());
        }
        Ok(Self { data_type, object })
    }

    pub fn into_parts(self) -> (String, JsonObject) {
        (self.data_type, self.object)
    }

    /// Returns the body that has this data, and then `message`, which is the body of the fallback text.
    pub fn encode_body(&self, message: &[u8]) -> Result<Bytes> {
        let json = self.object.as_str();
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
    fn numbers_and_the_order_of_keys_stay_as_they_were_written() {
        let json = "{\"z\": [115.71181519960817, 18446744073709551617, 1.0, 1E2],\n \"a \\\"[\\\\\": \"\\u6c34 \\n\"}";
        let body = TypedData::new("a".into(), serde_json::from_str(json).unwrap()).unwrap().encode_body(b"").unwrap();
        let object = TypedData::split_body(&body).0.unwrap().into_parts().1;
        let expected = r#"{"z":[115.71181519960817,18446744073709551617,1.0,1E2],"a \"[\\":"水 \n"}"#;
        assert_eq!((&*serde_json::to_string(&object).unwrap(), object.compute_depth()), (expected, 2));
        for json in [r#"{"a":1e999}"#, r#"{"a":"\ud800"}"#, "1"] {
            assert!(serde_json::from_str::<JsonObject>(json).is_err(), "{json}");
        }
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
