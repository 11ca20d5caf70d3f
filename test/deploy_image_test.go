package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/torvik/tombline/internal/testsupport/require"
)

// Go adds +dirty to the version if git status lists a file, and the build context lacks most tracked ones.
func TestBuildContextOfTheImageIsDirtyOnlyAfterAChange(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("git is not installed")
	}
	dockerfile, err := os.ReadFile("../deploy/container/Dockerfile")
	require.NoError(t, err)
	gitSteps := strings.ReplaceAll(strings.Join(regexp.MustCompile(`(?m)^RUN git .*\n`).FindAllString(string(dockerfile), -1), ""), "RUN ", "")
	command := exec.CommandContext(t.Context(), "sh", "-ec", `git init -q; mkdir docs internal; touch docs/omitted internal/deleted; git add .
git -c user.name=test -c user.email=test@example.com commit -qm test; rm -r docs internal
`+gitSteps+"git status --porcelain")
	command.Dir = t.TempDir()
	if output, err := command.CombinedOutput(); err != nil || string(output) != " D internal/deleted\n" {
		t.Errorf("git status is %q, %v, expected only the deleted source", output, err)
	}
}
