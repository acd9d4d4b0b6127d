//! Appending postcard encodings to a buffer. `postcard::to_io` and `to_extend` take several times as long for an ID,
//! which is written byte by byte.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

struct VecFlavor<'a>(&'a mut Vec<u8>);

impl Flavor for VecFlavor<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the postcard encoding of `value`, which must contain only types that postcard supports.
#[inline]
pub fn append_serialized(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, VecFlavor(output)).expect("postcard supports the type");
}
