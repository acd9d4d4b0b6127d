//! What every command gets from the global options.

use std::path::PathBuf;

use crate::arguments::GlobalOptions;
use crate::error::create_error;
use crate::output::Output;

#[derive(Clone)]
pub struct Context {
    pub output: Output,
    /// `--data-dir` or `TANGLE_DATA_DIR`, if given.
    pub explicit_data_directory: Option<PathBuf>,
    pub is_offline: bool,
}

impl Context {
    pub fn new(options: &GlobalOptions) -> Self {
        Self {
            output: Output::new(options.json),
            explicit_data_directory: options.data_dir.clone(),
            is_offline: options.offline,
        }
    }

    /// Returns the given data directory, or `tangle` in the platform's data directory.
    pub fn get_data_directory(&self) -> anyhow::Result<PathBuf> {
        let directory = self.explicit_data_directory.clone();
        directory
            .or_else(|| Some(dirs::data_local_dir()?.join("tangle")))
            .ok_or_else(|| create_error("this user has no home directory", "pass --data-dir or set TANGLE_DATA_DIR"))
    }
}
