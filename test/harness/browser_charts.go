package harness

import (
	"fmt"
	"strings"
)

// OpenMetricChart draws the last hour of the metric with name in the console of node.
func (b *Browser) OpenMetricChart(node *Node, name string) {
	b.t.Helper()
	b.Open(node.HTTPURL + "/console/#/search")
	b.Reload()
	b.Click("Metrics")
	b.Click("Last hour")
	b.Click("+ Add filter")
	b.Evaluate(fmt.Sprintf(`document.querySelectorAll(".filter input").forEach((input, index) => { input.value = ["name", %q][index]; })`, name))
	b.Evaluate(`document.querySelector("#search").click()`)
	b.WaitForText(" and shows ")
}

// ZoomIntoBar selects the bar at index and waits for the new chart. A negative index counts from the end.
func (b *Browser) ZoomIntoBar(index int) {
	b.t.Helper()
	b.Evaluate(`document.querySelector("figure.chart").dataset.isPrevious = "true"`)
	b.Evaluate(fmt.Sprintf(`[...document.querySelectorAll(".bars button")].at(%d).click()`, index))
	b.WaitForScript(`document.querySelector("figure.chart:not([data-is-previous])") !== null`)
}

// ListBarLabels returns the value that each bar of the chart states.
func (b *Browser) ListBarLabels() []string {
	b.t.Helper()
	labels := b.Evaluate(`[...document.querySelectorAll(".bars button")].map((bar) => bar.title.split("UTC: ")[1]).join("|")`)
	return strings.FieldsFunc(labels, func(character rune) bool { return character == '|' })
}
