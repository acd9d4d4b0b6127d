//! Writes the seed inputs of each target to `CORPUS_DIRECTORY/TARGET/`.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let corpus_directory = env::args_os().nth(1).ok_or(io::Error::other("usage: write_seeds CORPUS_DIRECTORY"))?;
    for target in &tangle_fuzz::TARGETS {
        let directory = PathBuf::from(&corpus_directory).join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, input) in (target.list_seeds)().iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), input)?;
        }
    }
    Ok(())
}
