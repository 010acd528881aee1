//! Arrays of `NoUninit` elements. `bytemuck` implements that trait only for arrays of `Pod`, which excludes enums.

/// Defines `$name`, a struct that is indexed like an array of `$element` with the listed indices.
macro_rules! define_array {
    ($name:ident, $element:ty, [$($index:tt),*]) => {
        #[derive(Clone, Copy, Debug, Default, bytemuck::NoUninit)]
        #[repr(C)]
        pub(crate) struct $name($(#[doc = stringify!($index)] $element),*);

        impl std::ops::Index<usize> for $name {
            type Output = $element;

            #[inline(always)]
            fn index(&self, index: usize) -> &$element {
                match index {
                    $($index => &self.$index,)*
                    _ => $crate::array::reject_index(stringify!($name), index),
                }
            }
        }

        impl std::ops::IndexMut<usize> for $name {
            #[inline(always)]
            fn index_mut(&mut self, index: usize) -> &mut $element {
                match index {
                    $($index => &mut self.$index,)*
                    _ => $crate::array::reject_index(stringify!($name), index),
                }
            }
        }
    };
}

pub(crate) use define_array;

pub(crate) fn reject_index(array_name: &str, index: usize) -> ! {
    panic!("index {index} is outside {array_name}")
}
