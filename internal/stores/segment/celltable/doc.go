// Package celltable stores sorted pairs of a key and a count in small sealed blocks. Lowering or removing a
// count never makes a block longer, so a patch rewrites it in place. The count index and the time summary
// consist of such tables.
package celltable
