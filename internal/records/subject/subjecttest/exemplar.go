package subjecttest

import "strings"

// RemovesRecord reports whether erasing the subject of c removes the whole record, not just an exemplar.
func (c Case) RemovesRecord() bool { return c.IsErased && !strings.HasSuffix(c.Name, "/exemplar") }
