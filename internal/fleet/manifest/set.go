package manifest

import (
	"cmp"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kobaltline/twin/api/spec"
)

// Workloads holds workloads by their ID. The zero ID has the fields of the objects that belong to none.
type Workloads map[WorkloadID]*Workload

// readWorkloads returns the workloads among objects, with their autoscalers, and the other objects. mainNames
// overrides the main containers of some workloads.
func readWorkloads(objects []object, mainNames map[WorkloadID]string) (workloads Workloads, others []object, err error) {
	workloads = Workloads{}
	neighbors := newObjectSet(objects)
	isWorkloadID := map[WorkloadID]bool{}
	for _, current := range objects {
		isWorkloadID[current.WorkloadID] = isWorkloadID[current.WorkloadID] || slices.Contains(workloadKinds, current.kind)
	}
	for index := range objects {
		objects[index].hasWorkloadName = isWorkloadID[objects[index].WorkloadID]
	}
	for _, current := range objects {
		if current.isWorkload() {
			workload := workloads.findOrAdd(current.WorkloadID)
			workload.neighbors = neighbors
			err = cmp.Or(err, current.wrapError(workload.readPods(current, mainNames[current.WorkloadID])))
			workload.readScaledObjects()
		}
	}
	for _, current := range objects {
		if target := workloads.findScaleTarget(current); target != nil {
			err = cmp.Or(err, current.wrapError(target.readAutoscaler(current)))
		} else if !current.isWorkload() {
			others = append(others, current)
		}
	}
	return workloads, others, err
}

// findScaleTarget returns the workload of an autoscaler, which it adds if the manifests lack it. It returns nil for
// any other object, and for an autoscaler whose target has the name of a workload but not its kind.
func (w Workloads) findScaleTarget(autoscaler object) *Workload {
	reference := getMember[any](autoscaler.tree, "spec", "scaleTargetRef")
	id, kind := WorkloadID{autoscaler.Namespace, getMember[string](reference, "name")}, getMember[string](reference, "kind")
	if autoscaler.kind != "HorizontalPodAutoscaler" || id.Name == "" {
		return nil
	}
	if w[id] == nil {
		candidates := slices.DeleteFunc(slices.Collect(maps.Keys(w)), func(other WorkloadID) bool {
			return other.Name != id.Name || !w[other].hasPods || !mayShareNamespace(id, other)
		})
		if len(candidates) == 1 {
			id = candidates[0]
		}
	}
	target := w.findOrAdd(id)
	if target.kind = cmp.Or(target.kind, kind); kind != "" && target.kind != kind {
		return nil
	}
	return target
}

func (w Workloads) findOrAdd(id WorkloadID) *Workload {
	if w[id] == nil {
		w[id] = newWorkload()
	}
	return w[id]
}

// loadDirectory returns the Kubernetes objects of a file, or of the YAML and JSON files of a directory at any depth.
func loadDirectory(root string) (objects []object, err error) {
	if root, err = filepath.EvalSymlinks(root); err != nil {
		return nil, spec.Errorf("", 0, "cannot read the manifests: %v", err)
	}
	err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return spec.Errorf("", 0, "cannot read the manifests: %v", err)
		case entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), "."):
			return fs.SkipDir
		case entry.IsDir() || path != root && !slices.Contains([]string{".yaml", ".yml", ".json"}, strings.ToLower(filepath.Ext(path))):
			return nil
		}
		documents, err := spec.LoadValues(path)
		for _, document := range documents {
			objects = append(objects, listObjects(path, document)...)
		}
		return err
	})
	return objects, err
}

// loadRenderedDirectory is loadDirectory, but refuses a kustomization, which decides what is applied, and reads files of other types.
func loadRenderedDirectory(root string) ([]object, error) {
	objects, err := loadDirectory(root)
	for _, current := range objects {
		if strings.HasPrefix(filepath.Base(current.file), "kustomization.") {
			return nil, spec.Errorf(current.file, 0, "a directory with a kustomization is not applied as it is; diff the output of `kustomize build`")
		}
	}
	return objects, err
}

// LoadWorkloads reads a manifest file, or the YAML and JSON files of a directory at any depth. A workload is also
// listed under the name of the controller's copy that runs its pods, and its Settings have the keys of its context.
func LoadWorkloads(root string) (Workloads, error) {
	objects, err := loadDirectory(root)
	if err != nil {
		return nil, err
	}
	workloads, others, err := readWorkloads(slices.DeleteFunc(objects, func(current object) bool { return !current.hasType() }), nil)
	delete(workloads, WorkloadID{})
	selected := listSelectedLabels(others)
	for _, id := range listNamedWorkloads(workloads, nil) {
		workload := workloads[id]
		// Kubernetes requires a selector, so an object without one is a patch of the one without a namespace.
		if base := workloads[WorkloadID{Name: id.Name}]; id.Namespace != "" && base != nil && base.hasPods && workload.hasPods && !workload.hasSelector {
			err = cmp.Or(err, spec.Errorf(root, 0, "workload %q: %v", id.Name, errDuplicateDefinition))
		}
		workload.addContextSettings(selected)
		if running := workload.findRunningID(id); workloads[running] == nil {
			workloads[running] = workload
		}
	}
	if err == nil && len(workloads) == 0 {
		err = spec.Errorf(root, 0, "found no %s or HorizontalPodAutoscaler", strings.Join(workloadKinds, ", "))
	}
	return workloads, err
}
