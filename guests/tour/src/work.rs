//! What both tours do after a response.

use std::time::Duration;

pub fn work(orders: &str) {
    match orders.split_once('/').unwrap_or((orders, "")) {
        ("sleep", time_ms) => std::thread::sleep(Duration::from_millis(time_ms.parse().unwrap())),
        ("spin", _) => loop {
            std::hint::spin_loop();
        },
        ("hog", _) => loop {
            std::mem::forget(std::hint::black_box(vec![1_u8; 1 << 20]));
        },
        ("exit", _) => std::process::exit(0),
        _ => std::process::abort(),
    }
    println!("done");
}
