# A replica forgets a sublease holder's early confirmation

**Open.** It costs time, and no right answer. It has no test yet.

**Found by** seed 70000080 of `rolling-restart` on `9eb9e9fd`. A change took 1.66 s, where the scenario allows 1.5.

**Cause.** A sublease holder that gets a new generation from one replica confirms it to all. That confirmation reached a second replica 0.3 ms before
that replica had applied the change. `Sublessor::confirm` only ends holdups that exist, so it did nothing. The replica then applied the change, and waited for the holder.
The holder had already confirmed, and sent that replica nothing more. So the change waited 0.8 s, until the sublease had ended.

By then its leader was stopping, and another replica had restarted. The next leader waited for the end of that replica's first second, as it must.

**A fix** would keep each epoch's confirmed floor beside its end, so that `route_changed` leaves out the holders that are already there.
