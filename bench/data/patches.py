"""Millions of patches of photographs, as the first three stages of ResNet-18 see them."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from huggingface_hub import hf_hub_download
from onnx import NodeProto, TensorProto, helper, numpy_helper
from PIL import Image
from safetensors.numpy import load_file

from bench.data.packages import from_debian
from bench.data.real import one_thread_session
from bench.tables import Floats, core_count

MODEL = "timm/resnet18.a1_in1k"
PACKAGES = (
    "lomiri-wallpapers-16.04",
    "lomiri-wallpapers-20.04",
    "mate-backgrounds",
    "plasma-workspace-wallpapers",
    "ukui-wallpapers",
)
DIMS = 256
MEAN, DEVIATION = np.array([124, 116, 104], np.float32), np.array([58, 57, 57], np.float32)
# The widths at which each photograph is seen, upright and turned. A patch lies every 16 pixels.
WIDTHS = (2560, 1536, 896)


def _network() -> bytes:
    """The hub has the weights but no ONNX graph, and PyTorch is a large download for 15 convolutions."""
    weights = load_file(hf_hub_download(MODEL, "model.safetensors"))
    nodes: list[NodeProto] = []

    def add(operation: str, *inputs: str, **attributes: object) -> str:
        nodes.append(helper.make_node(operation, inputs, [f"x{len(nodes)}"], **attributes))
        return str(nodes[-1].output[0])

    def convolve(x: str, name: str, norm: str, stride: int) -> str:
        pad = weights[f"{name}.weight"].shape[-1] // 2
        x = add("Conv", x, f"{name}.weight", strides=[stride] * 2, pads=[pad] * 4)
        statistics = ("weight", "bias", "running_mean", "running_var")
        return add("BatchNormalization", x, *(f"{norm}.{statistic}" for statistic in statistics))

    x = add("Relu", convolve("image", "conv1", "bn1", 2))
    x = add("MaxPool", x, kernel_shape=[3, 3], strides=[2, 2], pads=[1] * 4)
    for block in (f"layer{stage}.{index}" for stage in (1, 2, 3) for index in (0, 1)):
        stride = 2 if f"{block}.downsample.0.weight" in weights else 1
        y = add("Relu", convolve(x, f"{block}.conv1", f"{block}.bn1", stride))
        y = convolve(y, f"{block}.conv2", f"{block}.bn2", 1)
        if stride == 2:
            x = convolve(x, f"{block}.downsample.0", f"{block}.downsample.1", stride)
        x = add("Relu", add("Add", x, y))
    used = {name for node in nodes for name in node.input}
    constants = [numpy_helper.from_array(value, name) for name, value in weights.items() if name in used]
    image, features = (helper.make_tensor_value_info(name, TensorProto.FLOAT, None) for name in ("image", x))
    graph = helper.make_graph(nodes, "resnet", [image], [features], constants)
    model = helper.make_model(graph, ir_version=8, opset_imports=[helper.make_opsetid("", 17)])
    return bytes(model.SerializeToString())


def _photographs(share: Path) -> list[Path]:
    """The largest file of each picture, which some packages have in several sizes."""
    files = sorted(
        (file for file in share.rglob("*.jpg") if not file.is_symlink()), key=lambda f: f.stat().st_size
    )
    by_picture = {
        str(file.relative_to(share)).partition("/contents/")[0].partition("_")[0]: file for file in files
    }
    return sorted(by_picture.values())


def _views(file: Path) -> Iterator[Floats]:
    with Image.open(file) as original:
        for width in WIDTHS:
            image = original.convert("RGB").resize((width, width * original.height // original.width))
            pixels = (np.asarray(image, np.float32) - MEAN) / DEVIATION
            for view in (pixels, np.rot90(pixels)):
                yield np.ascontiguousarray(view.transpose(2, 0, 1)[None])


def patch_vectors() -> Floats:
    """Distinct 256-dim rows. As features after a ReLU, they have no negative value, and many zeros."""
    model = one_thread_session(_network())

    def embed(file: Path) -> Floats:
        maps = (model.run(None, {"image": view})[0] for view in _views(file))
        return np.concatenate([features.reshape(DIMS, -1).T for features in maps])

    with from_debian(*PACKAGES) as share, ThreadPoolExecutor(core_count()) as pool:
        values = np.concatenate(list(pool.map(embed, _photographs(share))))
    return values[np.unique(values.sum(axis=1, dtype=np.float64), return_index=True)[1]]
