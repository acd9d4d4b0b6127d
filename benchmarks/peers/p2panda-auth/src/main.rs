//! Times one addition and one removal among 2,000 members, without signatures: in a group that was
//! created with all of them, and in one to which they were added one by one.

use p2panda_auth::Access;
use p2panda_auth::group::GroupMember;
use p2panda_auth::test_utils::{TestGroupState, TestOperation, add_member, create_group, remove_member, sync};
use rustix::time::{ClockId, clock_gettime};

const MEMBER_COUNT: u32 = 2000;
const SAMPLE_COUNT: u32 = 9;
const GROUP: char = 'G';
const OWNER: char = 'O';

/// The library's test types identify members by `char`.
fn get_member(index: u32) -> GroupMember<char> {
    GroupMember::Individual(char::from_u32(0x4e00 + index).expect("the index is within the CJK block"))
}

fn get_cpu_time_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

fn create_addition(id: u32, parent: u32) -> TestOperation {
    add_member(OWNER, id, GROUP, get_member(id), Access::write(), vec![parent])
}

fn create_removal(id: u32, parent: u32) -> TestOperation {
    remove_member(OWNER, id, GROUP, get_member(id - MEMBER_COUNT), vec![parent])
}

/// Returns a group whose creation, operation `initial_count`, names that many members. Each later
/// operation up to `MEMBER_COUNT` adds one more.
fn build_group(initial_count: u32) -> TestGroupState {
    let members = (1..=initial_count).map(|index| (get_member(index), Access::write()));
    let members = members.chain([(GroupMember::Individual(OWNER), Access::manage())]).collect();
    let additions = (initial_count + 1..=MEMBER_COUNT).map(|id| create_addition(id, id - 1));
    let operations = [create_group(OWNER, initial_count, GROUP, members, Vec::new())].into_iter().chain(additions);
    operations.fold(TestGroupState::new(), |state, operation| sync(state, &[operation]))
}

/// Processes `operations` in a copy of `group`, checks its final size, and returns their median CPU time.
fn measure_ms(group: &TestGroupState, operations: impl Iterator<Item = TestOperation>, expected_count: u32) -> f64 {
    let (mut state, mut samples) = (group.clone(), Vec::new());
    for operation in operations {
        let start = get_cpu_time_ms();
        state = sync(state, &[operation]);
        samples.push(get_cpu_time_ms() - start);
    }
    assert_eq!(state.members(GROUP).len() as u32, expected_count + 1);
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

fn main() {
    let ids = || MEMBER_COUNT + 1..=MEMBER_COUNT + SAMPLE_COUNT;
    let (larger, smaller) = (MEMBER_COUNT + SAMPLE_COUNT, MEMBER_COUNT - SAMPLE_COUNT);
    for initial_count in [MEMBER_COUNT, 0] {
        let group = build_group(initial_count);
        println!(
            r#"{{"earlier_operation_count":{},"addition_ms":{:.3},"removal_ms":{:.3},"concurrent_removal_ms":{:.3}}}"#,
            MEMBER_COUNT - initial_count,
            measure_ms(&group, ids().map(|id| create_addition(id, id - 1)), larger),
            measure_ms(&group, ids().map(|id| create_removal(id, id - 1)), smaller),
            measure_ms(&group, ids().map(|id| create_removal(id, MEMBER_COUNT)), smaller),
        );
    }
}
