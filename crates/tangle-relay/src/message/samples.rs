//! Generates values of a type from its `Deserialize` implementation, so that every variant of every nested enum occurs.

use std::collections::{BTreeSet, VecDeque};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, EnumAccess, SeqAccess, VariantAccess, Visitor};

/// Returns one sample for each variant, named `Enum::Variant`. Each option is `Some`, and each list has one element.
pub fn generate_samples<T: Deserialize<'static>>() -> Vec<(String, T)> {
    let (mut generator, mut samples) = (Generator::default(), Vec::new());
    // This run only discovers the outermost enum.
    T::deserialize(&mut generator).expect("the first variant has a valid sample");
    while let Some((name, choices)) = generator.pending_samples.pop_front() {
        let mut generate_sample = |has_zero_integers| {
            (generator.choices, generator.choice_count, generator.number) = (choices.clone(), 0, 0);
            generator.has_zero_integers = has_zero_integers;
            T::deserialize(&mut generator)
        };
        // A type that validates its indexes takes only the first one.
        let sample = generate_sample(false).or_else(|_| generate_sample(true));
        let sample = sample.unwrap_or_else(|error| panic!("no valid sample for {name}: {error}"));
        samples.push((name, sample));
    }
    samples
}

#[derive(Default)]
struct Generator {
    /// The variant index for each enum of the sample, in the order of decoding. It is extended with zeros.
    choices: Vec<u32>,
    choice_count: usize,
    /// The last integer of the sample.
    number: u8,
    has_zero_integers: bool,
    known_enums: BTreeSet<(&'static str, &'static [&'static str])>,
    pending_samples: VecDeque<(String, Vec<u32>)>,
}

impl Generator {
    fn generate_number(&mut self) -> u8 {
        self.number = self.number % 100 + 1;
        self.number
    }
}

struct Fields<'a>(&'a mut Generator, usize);

impl<'de> SeqAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(remaining_count) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = remaining_count;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Fields<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de> EnumAccess<'de> for &mut Generator {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        self.choice_count += 1;
        self.choices.resize(self.choices.len().max(self.choice_count), 0);
        Ok((seed.deserialize(U32Deserializer::new(self.choices[self.choice_count - 1]))?, self))
    }
}

impl<'de> VariantAccess<'de> for &mut Generator {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }
}

/// Defines methods that pass `$value` to the visitor.
macro_rules! define_scalars {
    ($generator:ident; $($method:ident => $visit:ident($($value:expr)?)),* $(,)?) => {$(
        fn $method<V: Visitor<'de>>($generator, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    // Wider integers exceed 127, so that their encoding differs from a byte's.
    define_scalars! { self;
        deserialize_any => visit_u16(if self.has_zero_integers { 0 } else { u16::from(self.generate_number()) + 200 }),
        deserialize_u8 => visit_u8(self.generate_number()),
        deserialize_bool => visit_bool(true),
        deserialize_str => visit_str("text"),
        deserialize_string => visit_str("text"),
        deserialize_bytes => visit_borrowed_bytes(b"bytes"),
        deserialize_byte_buf => visit_bytes(b"bytes"),
        deserialize_unit => visit_unit(),
        deserialize_option => visit_some(self),
        deserialize_seq => visit_seq(Fields(self, 1)),
        deserialize_map => visit_map(Fields(self, 1)),
    }

    serde::forward_to_deserialize_any! { i8 i16 i32 i64 i128 u16 u32 u64 u128 f32 f64 char unit_struct identifier ignored_any }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Fields(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(self, _: &str, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(self, _: &str, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        if self.known_enums.insert((name, variants)) {
            // A last variant `Unknown` stands for those of later releases, and has no index of its own.
            for (index, variant) in (0..).zip(variants.strip_suffix(&["Unknown"]).unwrap_or(variants)) {
                let choices = [&self.choices[..self.choice_count], &[index]].concat();
                self.pending_samples.push_back((format!("{name}::{variant}"), choices));
            }
        }
        visitor.visit_enum(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}
