//! The interface of the `ifma` module on other architectures, where its types have no values.

#[derive(Clone, Copy, Debug)]
pub enum Ifma {}

pub enum PointTable {}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn multiply_montgomery_points(self, _: &[([u8; 32], [u8; 32])]) -> Vec<[u8; 32]> {
        match self {}
    }

    pub fn build_table(self, _: &[u8; 32]) -> Box<PointTable> {
        match self {}
    }

    pub fn multiply_basepoint(self, _: &[u8; 32], _: Option<(&[u8; 32], &PointTable)>) -> [u8; 32] {
        match self {}
    }
}
