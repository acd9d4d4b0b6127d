define_error! {
    /// A mistyped recovery phrase.
    pub enum PhraseError {
        #[error("the recovery phrase has {word_count} words; expected {expected}")]
        WrongLength { word_count: usize, expected: usize } => (InvalidInput, "wrong_phrase_length"),
        #[error("word {number} of the recovery phrase, {word:?}, is not in the word list; the closest word is {closest:?}")]
        UnknownWord { number: usize, word: String, closest: &'static str } => (InvalidInput, "unknown_phrase_word"),
        #[error("character {number} of the recovery phrase, {word:?}, is not in the list of simplified Chinese characters")]
        UnknownCharacter { number: usize, word: String } => (InvalidInput, "unknown_phrase_character"),
        #[error("the recovery phrase has a wrong checksum; check each word and their order")]
        WrongChecksum => (InvalidInput, "wrong_phrase_checksum"),
    }
}
