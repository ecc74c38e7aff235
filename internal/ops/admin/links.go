package admin

import (
	"fmt"
	"slices"
	"strings"
)

// findDeadLinks lists the pairs of regions that have running nodes, none of which is linked directly with the other's.
func (o *Overview) findDeadLinks() {
	for index, here := range o.Regions {
		for _, there := range o.Regions[index+1:] {
			if o.unlinked(here, there) && o.unlinked(there, here) {
				o.DeadLinks = append(o.DeadLinks, [2]string{here, there})
			}
		}
	}
}

func (o *Overview) unlinked(here, there string) bool {
	tried := false
	for _, answer := range o.Nodes {
		if answer.Region != here || !answer.takesPart() {
			continue
		}
		linked, hasPeersThere := answer.Report.Linked[there]
		if linked {
			return false
		}
		tried = tried || hasPeersThere
	}
	return tried
}

// linkWarnings names the broken links whose frames another machine passes on. They do no harm until that stops.
func (o *Overview) linkWarnings() (warnings []Problem) {
	var relayedLinks [][2]string
	for _, answer := range o.Nodes {
		if !answer.takesPart() {
			continue
		}
		if len(answer.Report.Relayed) > 0 {
			warnings = append(warnings, Problem{
				hearsByWayOfAnother(answer.Name, answer.Report.Relayed),
				"Check the network between them. Restart no other machine of their region until that is mended.",
			})
		}
		var unexplained []string
		for _, name := range answer.Report.RelayedAbroad {
			link, dead := o.deadLinkBetween(answer.Region, name)
			if !dead {
				unexplained = append(unexplained, name)
			} else if !slices.Contains(relayedLinks, link) {
				relayedLinks = append(relayedLinks, link)
			}
		}
		if len(unexplained) > 0 {
			warnings = append(warnings,
				Problem{hearsByWayOfAnother(answer.Name, unexplained), "Check the network between them."})
		}
	}
	for _, link := range relayedLinks {
		warnings = append(warnings, Problem{
			fmt.Sprintf("The link between %s and %s is down. Their traffic goes by way of the third region.", link[0], link[1]),
			"Mend the network between them. Meanwhile requests may be slower, and losing the third region would cut both off.",
		})
	}
	return warnings
}

func hearsByWayOfAnother(name string, others []string) string {
	return fmt.Sprintf("%s hears %s only by way of another machine.", name, strings.Join(others, ", "))
}

func (o *Overview) deadLinkBetween(region, node string) (link [2]string, dead bool) {
	index := slices.IndexFunc(o.Nodes, func(answer Answer) bool { return answer.Name == node })
	for _, link := range o.DeadLinks {
		if index >= 0 && slices.Contains(link[:], region) && slices.Contains(link[:], o.Nodes[index].Region) {
			return link, true
		}
	}
	return link, false
}

// benchWarnings names the nodes whose links may be too slow to lead on. As followers they can seem well.
func benchWarnings(answers []Answer) (warnings []Problem) {
	for _, answer := range answers {
		benches := func(other Answer) bool {
			return other.Report != nil && slices.Contains(other.Report.Benched, answer.Name)
		}
		if slices.ContainsFunc(answers, benches) {
			warnings = append(warnings, Problem{
				answer.Name + " lost its leads because it answered late under load.",
				"Check the speed of its network link and its disk. It is given another try within sixteen minutes.",
			})
		}
	}
	return warnings
}
