//! Tests over real loopback sockets, and of calls within a process.

mod access;
mod calls;
mod connections;
mod fixture;
mod https;
mod memory;
mod names;
