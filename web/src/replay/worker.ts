/** The decoders' thread of a replay. */

import { plugIn } from "../decode/plug-in";
import "../decode/worker";
import { ReplayPipeline } from "./pipeline";

plugIn.Pipeline = ReplayPipeline;
