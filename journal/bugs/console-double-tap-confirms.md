# A double tap confirmed a rollback

**Found by** an independent audit of the console. On a phone, the dialog's button appeared under the finger and took the second
tap.

**Cause.** The dialog took taps at once.

**Fix.** It takes none for 600 ms.

**Cost.** None.

**Tests.** "the second tap of a double tap confirms nothing", in the browser.
