//! The interface of the `ifma` and `avx2` modules on other architectures, where their types have no values.

#[derive(Clone, Copy, Debug)]
pub enum Ifma {}

#[derive(Clone, Copy, Debug)]
pub enum Avx2 {}

pub enum PointTable {}

pub enum SplitTable {}

impl Avx2 {
    pub const LANE_COUNT: usize = 4;

    pub fn detect() -> Option<Self> {
        None
    }

    pub fn multiply_montgomery_points(self, _: [&([u8; 32], [u8; 32]); 4]) -> [[u8; 32]; 4] {
        match self {}
    }

    pub fn build_table(self, _: &[u8; 32]) -> Box<SplitTable> {
        match self {}
    }

    pub fn multiply_basepoint(self, _: &[u8; 32], _: (&[u8; 32], &SplitTable)) -> [u8; 32] {
        match self {}
    }
}

impl Ifma {
    pub fn detect() -> Option<Self> {
        None
    }

    pub fn multiply_montgomery_points(self, _: &[([u8; 32], [u8; 32])]) -> Vec<[u8; 32]> {
        match self {}
    }

    pub fn multiply_montgomery_basepoint(self, _: &[u8; 32]) -> [u8; 32] {
        match self {}
    }

    pub fn prefetch_tables(self, _: Option<&PointTable>) {}

    pub fn build_table(self, _: &[u8; 32]) -> Box<PointTable> {
        match self {}
    }

    pub fn multiply_basepoint(self, _: &[u8; 32], _: Option<(&[u8; 32], &PointTable)>) -> [u8; 32] {
        match self {}
    }
}
