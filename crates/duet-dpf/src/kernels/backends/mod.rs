//! Run-time selection of the instruction set.

#[cfg(target_arch = "aarch64")]
mod arm;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
#[cfg(target_arch = "x86_64")]
mod sse;

use std::fmt;
use std::str::FromStr;

use super::Kernel;
use crate::Error;

/// An instruction set that the kernels are compiled for. All back ends compute the same results.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Backend {
    /// x86-64 with 512-bit AES and GFNI: AMD Zen 4, Intel Ice Lake and later.
    Avx512Vaes,
    /// x86-64 with 256-bit AES: AMD Zen 3, Intel Alder Lake and later.
    Avx2Vaes,
    /// x86-64 with 128-bit AES.
    AesNi,
    /// AArch64 with the cryptographic extension.
    ArmAes,
    /// Any processor, at a small fraction of the speed.
    Portable,
}

impl Backend {
    const FASTEST_FIRST: [Self; 5] = [Self::Avx512Vaes, Self::Avx2Vaes, Self::AesNi, Self::ArmAes, Self::Portable];

    /// Returns the fastest back end that this processor supports.
    pub fn detect() -> Self {
        Self::FASTEST_FIRST.into_iter().find(|backend| backend.is_supported()).unwrap_or(Self::Portable)
    }

    /// Returns the back ends that this processor supports, fastest first.
    pub fn list_supported() -> Vec<Self> {
        Self::FASTEST_FIRST.into_iter().filter(|backend| backend.is_supported()).collect()
    }

    /// Returns whether this processor supports the back end.
    pub fn is_supported(self) -> bool {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512Vaes => avx512::is_supported(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2Vaes => avx2::is_supported(),
            #[cfg(target_arch = "x86_64")]
            Self::AesNi => sse::is_supported(),
            #[cfg(target_arch = "aarch64")]
            Self::ArmAes => arm::is_supported(),
            _ => self == Self::Portable,
        }
    }

    pub(crate) fn assert_supported(self) {
        assert!(self.is_supported(), "backend={self} is not supported on this processor");
    }

    pub(crate) fn run_kernel<K: Kernel>(self, kernel: K) -> K::Output {
        self.assert_supported();
        let entry_point: unsafe fn(K) -> K::Output = match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512Vaes => avx512::run_kernel,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2Vaes => avx2::run_kernel,
            #[cfg(target_arch = "x86_64")]
            Self::AesNi => sse::run_kernel,
            #[cfg(target_arch = "aarch64")]
            Self::ArmAes => arm::run_kernel,
            _ => portable::run_kernel,
        };
        // SAFETY: `assert_supported` has detected every target feature of this entry point.
        unsafe { entry_point(kernel) }
    }
}

impl fmt::Display for Backend {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Avx512Vaes => "avx512-vaes",
            Self::Avx2Vaes => "avx2-vaes",
            Self::AesNi => "aes-ni",
            Self::ArmAes => "arm-aes",
            Self::Portable => "portable",
        })
    }
}

/// Accepts only the names of back ends that this processor supports.
impl FromStr for Backend {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let backend = Self::list_supported().into_iter().find(|backend| backend.to_string() == name);
        backend.ok_or_else(|| Error::UnsupportedBackend(name.to_owned()))
    }
}

/// Defines a back end's private vector type, with `is_supported` and `run_kernel` for the same target features.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! define_backend {
    ($name:ident($register:ty, $register_class:ident), $is_detected:ident, [$($feature:tt),*]) => {
        #[derive(Clone, Copy)]
        #[repr(transparent)]
        struct $name($register);

        // SAFETY: a vector register has no padding, and every bit pattern is valid.
        unsafe impl bytemuck::Zeroable for $name {}
        // SAFETY: as for `Zeroable`.
        unsafe impl bytemuck::Pod for $name {}

        pub(super) fn is_supported() -> bool {
            $(std::arch::$is_detected!($feature))&&*
        }

        $(#[target_feature(enable = $feature)])*
        pub(super) fn run_kernel<K: crate::kernels::Kernel>(kernel: K) -> K::Output {
            kernel.run::<$name>()
        }

        #[inline(never)]
        $(#[target_feature(enable = $feature)])*
        fn run_with_features(step: impl FnOnce()) {
            step();
        }

        #[inline]
        $(#[target_feature(enable = $feature)])*
        fn pin_register(mut value: $register) -> $register {
            #[allow(asm_sub_register)]
            // SAFETY: the assembly is a comment.
            unsafe {
                std::arch::asm!("/* {0} */", inout($register_class) value, options(nomem, nostack, preserves_flags));
            }
            value
        }
    };
}

/// Defines always-inlined methods whose bodies may call the back end's intrinsics, but none that accesses memory.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! intrinsic_methods {
    ($(fn $name:ident $(<const $parameter:ident: usize>)? ($($arguments:tt)*) $(-> $output:ty)? $body:block)*) => {$(
        #[inline(always)]
        #[allow(unused_unsafe)]
        fn $name $(<const $parameter: usize>)? ($($arguments)*) $(-> $output)? {
            // SAFETY: the vector type is private to its module, where only `run_kernel` passes it on, and the
            // caller of `run_kernel` has detected the target features. The intrinsics have no other requirement.
            unsafe { $body }
        }
    )*};
}

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
use {define_backend, intrinsic_methods};
