//! Exits with 0 if the work ends, and with 3 after a timeout of 6 s.
use std::{process, sync::mpsc, thread, time::Duration};

fn main() {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(process::Command::new("waits").arg("work").status()));
    let has_ended = receiver.recv_timeout(Duration::from_secs(6)).is_ok();
    process::exit(if has_ended { 0 } else { 3 });
}
