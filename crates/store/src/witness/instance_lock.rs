//! Proves that the last process of a directory has ended, even if that directory has been replaced since.

use std::path::Path;

use super::counter::Counter;

/// A counter that holds the id of the process that has locked it.
pub struct InstanceLock(Counter);

impl InstanceLock {
    /// Returns `None` if another process holds the lock `lock_id`.
    pub fn acquire(counter_directory: &Path, lock_id: u64, directory: &Path) -> Option<Self> {
        Counter::open(counter_directory, lock_id, directory).ok().map(Self)
    }

    /// Returns the id of the previous holder, if it ran in this boot.
    pub fn get_ended_instance_id(&self) -> Option<u64> {
        self.0.fault.is_none().then_some(self.0.value.confirmed.0)
    }

    /// The process must do nothing under `instance_id` after it has dropped the lock.
    pub fn set_instance_id(&mut self, instance_id: u64) {
        self.0.set_confirmed(instance_id, Default::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn instance_has_ended_only_once_its_lock_is_free() {
        let directory = tempfile::tempdir().unwrap();
        let acquire_lock =
            |lock_id| InstanceLock::acquire(&directory.path().join("witness"), lock_id, directory.path());
        let mut lock = acquire_lock(1).unwrap();
        assert_eq!(lock.get_ended_instance_id(), None);
        lock.set_instance_id(7);
        assert!(acquire_lock(1).is_none());
        drop(lock);
        assert_eq!([1, 2].map(|lock_id| acquire_lock(lock_id).unwrap().get_ended_instance_id()), [Some(7), None]);
    }
}
