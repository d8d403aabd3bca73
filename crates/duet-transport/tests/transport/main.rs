//! Tests over real loopback sockets.

mod access;
mod calls;
mod connections;
mod fixture;
mod https;
mod names;
