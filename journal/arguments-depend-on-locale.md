# Non-ASCII arguments changed in the C locale

Independent model testers of `load` and of the operator's tools ran commands without `LANG`. `--set city=東京` and `大阪` gave one key, and
`erase --where customer=Müller` matched nothing. Both exited with 0.

## Cause

The JVM decodes arguments by the locale, and replaces each byte that it cannot decode with U+FFFD.

## Fix

`bin/snaproll` replaces an ASCII locale with `C.UTF-8`. `Main` refuses an argument that still has U+FFFD.

Test: `ArgumentValuesTest.decodesUtf8InTheCLocale` and `refusesAnUndecodableArgument`.

## Cost

An argument cannot name a value that really has U+FFFD. Select such a row by another column.
