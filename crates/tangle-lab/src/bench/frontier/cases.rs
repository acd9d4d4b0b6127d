//! The cases of the benchmark.

/// The ends that hold posts which the other lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sides {
    Acceptor,
    Opener,
    Both,
    /// Both, signed by the same keys, as after a device is restored from a backup.
    ForkedKeys,
}

/// How the two ends' arrival orders relate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Peers {
    /// The shared posts are in the same order, and the opener knows which of its recent posts are unconfirmed.
    Met,
    /// Each end received each branch with its own delay, of up to 5% of the history.
    NeverMet,
    /// The delays are a few posts, as between the homes of a feed.
    Reordered,
    /// The same on a recently active feed, whose `Open` has a hint.
    ReorderedWithHint,
}

#[derive(Clone, Copy)]
pub struct Case {
    pub difference: usize,
    pub sides: Sides,
    /// Whether the missing posts' timestamps and log positions are spread over the history, or follow it.
    pub is_scattered: bool,
    pub has_many_branches: bool,
    pub peers: Peers,
}

impl Case {
    pub fn get_name(&self) -> String {
        let peers = match self.peers {
            Peers::Met => "met",
            Peers::NeverMet => "never_met",
            Peers::Reordered => "reordered",
            Peers::ReorderedWithHint => "reordered_with_hint",
        };
        if self.difference == 0 {
            return format!("0/equal/{peers}");
        }
        let sides = match self.sides {
            Sides::Acceptor => "acceptor_ahead",
            Sides::Opener => "opener_ahead",
            Sides::Both => "both_sides",
            Sides::ForkedKeys => "forked_keys",
        };
        let time = if self.is_scattered { "scattered" } else { "recent" };
        let branches = if self.has_many_branches { "many_branches" } else { "few_branches" };
        format!("{}/{sides}/{time}/{branches}/{peers}", self.difference)
    }

    /// Excludes combinations that are impossible or repeat another one.
    fn is_included(&self) -> bool {
        let Self { difference, sides, is_scattered, has_many_branches, peers } = *self;
        let is_reordered = matches!(peers, Peers::Reordered | Peers::ReorderedWithHint);
        match (difference, sides) {
            (0, _) => sides == Sides::Acceptor && !is_scattered && !has_many_branches && !is_reordered,
            (1, Sides::Acceptor | Sides::Opener) => !has_many_branches && !is_reordered,
            (1, _) => false,
            (_, Sides::ForkedKeys) => {
                difference == 100 && !is_scattered && !has_many_branches && peers == Peers::NeverMet
            }
            _ => !is_reordered || (sides != Sides::Both && !is_scattered && has_many_branches),
        }
    }
}

pub fn list_cases() -> Vec<Case> {
    let mut cases = Vec::new();
    for difference in [0, 1, 100, 1000, 40_000] {
        for sides in [Sides::Acceptor, Sides::Opener, Sides::Both, Sides::ForkedKeys] {
            for (is_scattered, has_many_branches) in [(false, false), (false, true), (true, false), (true, true)] {
                let peers = [Peers::Met, Peers::NeverMet, Peers::Reordered, Peers::ReorderedWithHint];
                cases.extend(peers.map(|peers| Case { difference, sides, is_scattered, has_many_branches, peers }));
            }
        }
    }
    cases.retain(Case::is_included);
    cases
}
