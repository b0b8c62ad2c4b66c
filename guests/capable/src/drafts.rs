//! The `kv` commands of the feature `drafts`.
//!
//! | Command | Does |
//! |---|---|
//! | `kv STORE page [CURSOR]` | Lists keys by `0.2.0-draft`, and answers with the first, the last and the cursor |
//! | `kv STORE get-many KEY...` | By the standard's `0.2.0-draft2` |
//! | `kv STORE fill COUNT` | Sets that many keys |

mod older {
    wit_bindgen::generate!({
        generate_all,
        inline: "package wasi:keyvalue@0.2.0-draft;
            interface store {
              variant error { no-such-store, access-denied, other(string) }
              record key-response { keys: list<string>, cursor: option<u64> }
              resource bucket { list-keys: func(cursor: option<u64>) -> result<key-response, error>; }
              open: func(identifier: string) -> result<bucket, error>;
            }
            world older { import store; }",
    });
}

mod standard {
    wit_bindgen::generate!({
        generate_all,
        inline: "package wasi:keyvalue@0.2.0-draft2;
            interface store {
              variant error { no-such-store, access-denied, other(string) }
              resource bucket { set: func(key: string, value: list<u8>) -> result<_, error>; }
              open: func(identifier: string) -> result<bucket, error>;
            }
            interface batch {
              use store.{bucket, error};
              get-many: func(bucket: borrow<bucket>, keys: list<string>)
                -> result<list<option<tuple<string, list<u8>>>>, error>;
            }
            world standard { import store; import batch; }",
    });
}

use standard::wasi::keyvalue::{batch, store};

use crate::show;

pub fn run(name: &str, operation: &[&str], _: &str) -> crate::Result<String> {
    let bucket = store::open(name).map_err(show)?;
    match *operation {
        ["page", ref cursor @ ..] => {
            let bucket = older::wasi::keyvalue::store::open(name).map_err(show)?;
            let page =
                bucket.list_keys(cursor.first().map(|it| it.parse().unwrap())).map_err(show)?;
            let cursor = page.cursor.map_or("end".into(), show);
            Ok(format!("{} {} {cursor}", page.keys[0], page.keys.last().unwrap()))
        }
        ["get-many", ref keys @ ..] => {
            let keys: Vec<_> = keys.iter().map(ToString::to_string).collect();
            batch::get_many(&bucket, &keys).map(show).map_err(show)
        }
        ["fill", count] => (0..count.parse().unwrap())
            .try_for_each(|number: u32| bucket.set(&format!("{number:04}"), b"v"))
            .map(show)
            .map_err(show),
        _ => Err("no such operation".into()),
    }
}
